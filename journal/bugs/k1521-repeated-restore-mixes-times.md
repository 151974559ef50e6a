# K1521: a restore that is repeated with another `--until` keeps records of the interrupted run

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** The second run exited with 0, and up to 1,348 keys from after its time existed.
- **Cause.** The second run writes only what its scan finds different, so nothing refused the first run's batches that were still in progress. A late end of the first run could also have opened the cluster amid the second.
- **Fix.** A run first sets a new restore id in the map, and waits until no member has an overwrite with another in flight. Owners and the leader refuse the others from then on (Q5, M10).
- **Cost.** It needs format 7. A repair now needs a leader, and waits for every member or its expulsion, before it begins.
- **Rejected.** A floor of the stamps' epochs would end concurrent repairs of other prefixes. A floor of their creation times would depend on the command's estimate of cluster time.
- **Test.** `TestLateBatchOfInterruptedRepairDoesNotFollowNextOne`, `TestLateRequestOfInterruptedRestoreDoesNotReachNextOne`, `TestRestoreFencesOverwritesOfEarlierRun` and `TestLateRequestsOfEarlierRestoreChangeNothing`.

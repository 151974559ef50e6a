# K351: a handle that was read when two voters failed could not be read again

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** after one read between the failure and the expulsion, every later read timed out, while writes committed in the log.
- **Cause:** that read's confirmation had gone to the voters, and a record has one in flight. K84 moved only writes to the log.
- **Fix:** with each map, and once a second, an owner adds to a batch the confirmations whose voters may lack a quorum.
- **Cost:** a walk of the map's partitions each second, on an owner with a log and requests in flight.
- **Test:** `TestReadInFlightOutlastsFailureOfTwoVoters`.

# K1323: an overloaded dense node takes tens of seconds to end an incarnation

State: fixed

- **Found by** [a roll of 24 dense nodes](../measurements/dense-roll.md), on machines that lost 55% to 70% of their time to the hypervisor.
- **Symptom.** After an expulsion, the installation of the map took up to 31 s. The data path made no progress meanwhile, so the node stopped renewing its lease, and its next incarnation was expelled before it had begun.
  One node served no incarnation for 51 s, which exceeds the grace period, and lost 22,957 handles.
- **Cause.** Inferred, without a profile. A change of incarnation locks each shard twice, in turn, and so waits eight times behind every caller in a mutex's queue. The shards ended 4 to 5 s apart, while the node had gained about 100,000 goroutines.
  Its counters, which take the same locks, were also sampled only every 10 to 20 s. A map of the same incarnation is instead installed by whoever locks the shard next (S1).
- **Excluded.** `Shard.Close` is linear: 2, 10 and 30 ms for 8,000, 32,000 and 125,000 calls that wait for their resumes.
- **Fix.** Both steps are pending in every shard, like a map, and whoever locks the shard next runs them.
- **Test.** `core.TestLockedShardDelaysNoOtherEndOfIncarnation` shows that the shards no longer wait for each other. It does not reproduce the duration. In [a later roll](../measurements/dense-roll.md#the-run-after-k1323-and-k1480), a node that lost 63% needed at most 5.8 s.

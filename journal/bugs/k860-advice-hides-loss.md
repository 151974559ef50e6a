# K860: the status advised a declaration without saying that it loses writes

State: fixed

- **Found by:** a model's stress test. All six nodes crashed, two stayed down, and both were declared lost as advised. Records reverted in 4 of 4 runs with a paused third node, and the state was then `healthy`.
- **Cause:** the advice was the same whatever the other disks held. Each declaration alone was harmless, and only the two together lost writes.
- **Fix:** each advice that names `--disk-lost` assesses the declarations of all awaited nodes together. It says that they lose nothing, that they leave one disk, or how many partitions and logs can lose writes.
  The warning about a zone without nodes does the same. With replica sets, the two declarations of that test leave one disk that has every write.
- **Cost:** two passes over the partitions for each map in which a node is awaited.
- **Tests:** `TestAdviceStatesRiskOfAllDeclarationsTogether`, `TestDeclaringDisksLostEndsWaitAfterFullOutage`.

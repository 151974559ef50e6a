# K1700: two empty disks beside an old one reverted writes without a report

State: fixed

- **Found by** a model, as a tester of the fix of K1509.
- **Symptom.** Two voters restarted with empty disks, and the third with a recent snapshot. All keys reverted under the state `healthy`.
- **Cause.** A possible loss was recorded only beside a declared disk, or in a set of two.
- **Fix (R23), in format 7.** Members report that they have started on an empty disk, and one restarted disk beside two such is a possible loss too.
- **Rejected.** Counting a disk that is known to be old as well would report a loss after a power loss with one old and one empty disk, which the cluster promises to survive.
- **Cost.** That recovery ends as `degraded`, until `roamkv acknowledge-loss`. A load from one restarted disk waits for one or two changes of the map.
- **Limit.** The tail of an owner log from one restarted disk beside two empty ones is not reported. Nor is a set whose empty node has restarted again before that recovery, since it then looks like an old disk.
- **Test.** `TestOneRestartedDiskBesideTwoEmptyOnesIsRecordedAsPossibleLoss`.

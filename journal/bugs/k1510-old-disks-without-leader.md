# K1510: without a leader, snapshots of any age counted as current disks

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After 11 minutes of writes without a leader, two voters restarted from snapshots of its start. They formed a read quorum, and every key reverted under the state `healthy`.
- **Cause.** Only the leader's repairs and maps renew the marks that show a disk to be old.
- **Fix (R25), in format 7.** Members store that they have run for 5 minutes without a leader, and tell the next one. Readers then wait for all three restarted disks, until the marks are renewed.
- **Rejected.** Stopping writes without a leader would cost far more availability. Marks that peers exchange would detect the old disks exactly, but every node would have to store those of all others.
- **Cost.** If a partition's three voters all restart during or just after such a time, it waits for the third or for its declaration. A new leader admits no node until most members have renewed.
- **Test.** `TestOldDisksAfterLongTimeWithoutLeaderAwaitThird`.

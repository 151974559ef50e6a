# K1960: in an outage, a busy application's calls return long after their deadlines

State: fixed

- **Found by** a model, as a tester of the fix of K1470. No release has it.
- **Symptom.** An application on three processors keeps two of them busy, and makes 10,000 writes a second with deadlines of 100 ms and no retries. The other two nodes freeze. After 12 s its calls took up to 3.7 s and 37,000 waited, and both still grew. With one busy processor, or before that fix, they took about 0.1 s.
- **Cause.** Beyond 2,000 a second for each processor, [failures wait for spare capacity](../design/delayed-failures.md). An outage always has a backlog, and the process's CPU time includes the application's own work.
- **Fix.** A node that is isolated from most members always has spare capacity (B7), since it has no work that retries could displace. The same calls now take at most 0.22 s.
- **What remains.** Such an application's failures are still delayed in the 3 s before the isolation is detected, and while only a part of the cluster is unavailable, if they exceed that rate.
- **Test.** `TestIsolatedNodeHasCapacityForFailuresUnderLoad`.

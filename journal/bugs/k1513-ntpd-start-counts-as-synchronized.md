# K1513: a clock counted as synchronized as soon as NTPsec started

State: fixed

- **Found by** a model, as a tester of 581ae35d, which traced NTPsec 1.2.2 without a server.
- **Symptom.** After a restart of all nodes with clocks that were 2 h ahead, the cluster served at once. All 200 keys with a TTL of 1 h were gone, and a second holder got a lock.
- **Cause.** NTPsec stores its 16 seconds in two fields of microseconds as it starts. `timesync` tested only that the maximum error was below 16 s.
- **Fix.** That state counts as unsynchronized: `STA_PLL`, an estimated error of 16 µs, and an offset of 0. The cluster then waits, and says so.
- **Cost.** None. A working daemon that happens to store the same values delays a start until its next update.
- **Limit.** An NTPsec whose `tos maxdisp` was changed stores another value. The fix was tested on the traced state, and not beside a running daemon.
- **Test.** `TestClockIsNotCorrectedUntilDaemonHasMeasuredIt`.

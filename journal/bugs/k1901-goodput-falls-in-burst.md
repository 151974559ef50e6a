# K1901: goodput falls during a burst of Go calls

State: open

- **Found by** a model, in measurements after the fix of [K1470](k1470-overload-outlasts-burst.md).
- **Symptom.** At five times its capacity, a node should keep 80% of its peak goodput in bounded memory. In a burst of 3 to 3.7 times the peak, three dense nodes kept 50%, 57%, 63% and 78%, with deadlines of 250 ms, 1 s, 2 s and none. The backlog then ended. These are single runs.
  In [three later runs](../measurements/sixth-release-speed.md#the-other-dense-cases) of the unchanged workload, they completed 200,000 to 361,000 operations a second. The slowest left 330,007 unfinished 26 s after the burst, probably only because of that rate.
  While an application starts a goroutine for each call at five times the capacity, its node keeps 1% to 15%. Its memory is not bounded: a million callers piled up in 12 s.
- **Cause.** The new goroutines share the processors and the collector with the node, whose own goroutines wait behind them. The node cannot limit how many its application starts. See the [figures and the attempts](../design/delayed-failures.md).
- **Test.** None. It is a target of speed. The workload `dense-overload-3` shows it, with the commands in that entry.

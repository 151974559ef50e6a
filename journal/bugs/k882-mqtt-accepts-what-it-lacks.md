# K882: examples/mqtt accepted what it did not implement

State: fixed

**Found** by a model, from other projects' bug reports.

| Input | Result | Cause in mochi-mqtt | Fix |
|---|---|---|---|
| A keep-alive above 43,690 s | Closed after as little as 2 s, with its will | 1.5 times the interval overflows 16 bits | The session computes the deadline |
| An odd keep-alive | Closed half a second early | Integer division | The same |
| PUBLISH with QoS 2 | PUBACK, which the client does not expect | `MaximumQos` lowers the QoS | The connection is closed |
| PUBLISH under `$SYS` | No reply at all | It is dropped before any hook of publishing | The same |
| A will whose topic nobody may publish to | Accepted | The will's topic is not validated | The same |

The last two came from reading the library for further inputs of that kind.

**Tests.** `TestKeepAliveLastsOneAndAHalfIntervals`, `TestUnsupportedPacketClosesConnection`.

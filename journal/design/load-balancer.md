# The examples behind a real HAProxy

## Problem

A trial put six MQTT brokers behind HAProxy with its default checks. A frozen broker cost its devices 43 s, of which the store needed under one. Closing the connections of a server that failed
`/readyz` fixed that, and caused about 450 false wills in each drain. Neither example served a probe.

## Decisions

- **The test runs the shipped file,** and replaces only addresses and paths. Its first version checked over plain HTTP, which no real deployment could use: any address but loopback needs TLS.
- **The probe steers the balancer, not `Departures`.** In the trial, departures gained little (a freeze took 3.2 s against 3.6 s), and gave every broker control of HAProxy.
- **The fallback backend checks `/probe` too.** With `/healthz`, a device that connected through it would later stay on an isolated broker.
- **The test isolates a broker with the transport's frame filter,** on a signal. A proxy would have to terminate TLS to learn who dials, as the fault suite's does.

A broker cannot tell a socket that HAProxy closed from one that the device lost. If it resumes from a pause before the device has reconnected, `Abandon` publishes a false will.

| Option | Result |
|---|---|
| Rely on the device's reconnect to fence the handle | A false will in 4 of 4 runs with a pause of 1.5 s and a backoff of 1 s |
| Always `Detach` | Not built: every real will would be a grace period late |
| `Detach` for a grace period after a pause or a failed probe | Chosen: `TestConnectionClosedDuringPauseHasGracePeriod` |

## Measurements

`BenchmarkFleetBehindHAProxy`, with 12 brokers in six zones, 3,000 devices and HAProxy 2.6.12, on 32 cores with a load average of 27 to 35. The build preceded the owner log.
Each time runs from the signal to the last displaced client's CONNACK, which follows its acquire's commit.

| Run | Kill | Freeze | Isolation | Peak share in the roll | Acknowledged messages, all delivered |
|---|---|---|---|---|---|
| 1 | 0.081 s | 2.85 s | 4.95 s | 1.203 | 51,793 |
| 2 | 0.050 s | 3.00 s | 4.44 s | 1.203 | 51,689 |
| 3 | 0.071 s | 2.99 s | 4.89 s | 1.203 | 54,179 |

At 042d792, on six reserved cores of an AMD EPYC guest:

| Run | Kill | Freeze | Isolation | Peak share in the roll | Acknowledged messages, all delivered |
|---|---|---|---|---|---|
| 1 | 0.27 s | 3.11 s | 5.01 s | 1.203 | 45,798 |
| 2 | 0.30 s | 2.84 s | 4.60 s | 1.203 | 44,605 |
| 3 | 0.31 s | 3.04 s | 4.58 s | 1.203 | 45,231 |

At 4298ef4, on such cores while the others were busy. These are the manual's figures:

| Run | Kill | Freeze | Isolation | Peak share in the roll | Acknowledged messages, all delivered |
|---|---|---|---|---|---|
| 1 | 0.35 s | 2.91 s | 4.97 s | 1.203 | 34,907 |
| 2 | 0.23 s | 3.13 s | 4.90 s | 1.203 | 33,541 |
| 3 | 0.37 s | 2.94 s | 5.01 s | 1.203 | 33,065 |

A freeze costs three checks that each wait 500 ms and time out after 500 ms. An isolation costs the node's own timeout, and then three checks.
The peak share is that of a missing zone; with three zones it was 1.51. A broker had only 250 to 300 devices, so [25,000 TLS handshakes](probes.md#drain-defaults) were measured separately.

# Probes and drains behind a load balancer

## Problem

In a trial with six brokers behind HAProxy, `/readyz` failed alike for a draining broker and an isolated one. If the balancer closed a failed server's connections, each drain
published 362 to 507 false wills. If it did not, a frozen broker cost its devices 43 s. A third state fixes that, but a probe that can close connections can also close all 6 million.

## When a node may answer `failed`

An expired authority or a firewall rule cuts every peer link and no device's. Each node then sees exactly what a single isolated node sees.

| Option | Verdict |
|---|---|
| Fail when isolated | Not built. It disconnects the fleet in that fault. |
| Fail after learning of its own expulsion | Not built. A node that reaches nobody never learns it. |
| Fail in a minority of a split | Not built. In a split by zones, every node is in a minority. |
| **Fail when isolated, if the balancer says that another server accepts** | Chosen. Only the balancer sees both sides. |

A node answers `keep` one liveness interval before it counts as isolated. In a fault of the whole network, the balancer's count therefore reaches 0 within one period of its checks,
and no server fails twice in a row. `TestFailureOfWholeNetworkFailsNoProbe` checks that order.

## When a node that can serve may answer `keep`

If every node that is demoted or at capacity refused devices, a burst or a slow shared disk would close the whole fleet.

- A demoted node reads from the map whether most members are healthy.
- Being at capacity is not in the map, and would change it too often. Such a node asks its next three members, and refuses only if two have capacity. By counting, two nodes in five then accept.
  Only those nodes send anything.
- A rotating third of the nodes could have been allowed to refuse, without any message. That was not built, because it protects a lone node at capacity only a third of the time.

While the cluster can serve nobody, every node answers `keep`. A balancer that should still let devices connect then needs a fallback to `/healthz`.

## Drain defaults

A fixed minute suits 25,000 TLS connections, but slows every small cluster, and overruns programs that pass `Drain` a short deadline. The default is therefore a rate, 500 handles a second,
within half of the deadline. A configured period gets no default delay, so existing deployments and the benchmark keep their timing.

`BenchmarkDrainWithTLS` has 25,000 devices and four nodes in one process, on six cores. Three runs of each:

| Period | Reconnects/s | Cores | Outage, p50; p99, ms | Result |
|---|---|---|---|---|
| The default, 50 s after a delay of 10 s | 500 | 2.28, 2.31, 2.35 | 8.9, 8.8, 8.9; 20, 26, 24 | No expulsion |
| The former default, 5 s | 5,000 offered | 23 needed, by extrapolation | | `Drain` failed in all three, with `ErrTooFewNodes` |

The second row overloads the process that all four nodes share, so the successors were presumably expelled when the period ended. It says more about that set-up than about a fleet, and is not in the benchmark.
It does show that `Drain` gives up at the first moment after its period at which it lacks successors, even if they are about to return.

## The roll

It is a command and not a script, since it needs the client's TLS and password handling. It resolves zones itself, so it can also roll a cluster of the previous release.
A new incarnation does not prove a restart, because an expelled process rejoins with one. Reports therefore carry the start time of their process.

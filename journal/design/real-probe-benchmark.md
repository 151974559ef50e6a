# A benchmark whose balancer asks the real probe

## Problem

The schedule was computed before the traffic, so a saturated node kept getting devices, which [the manual's balancer](../../docs/load-balancer.md) would not send it.
No workload measured that deployment. A redirected device's later steps must follow it, and a later fault must displace it where it really is.

## Options

| Option | Why or why not |
|---|---|
| A worker passes the steps of a declined connection to another | The forwarding process is the saturated, paused or killed one. The devices that a fault hits would no longer be known to the report |
| The runners rewrite a precomputed schedule | They would need the generator's table of devices and its handling of faults a second time |
| The first machine generates all steps and streams them | A second transport, and the summary would have to be broadcast |
| **Every machine generates the schedule during the traffic, from states that the first machine publishes** | Events with a role already extend the schedule in parts. Workers, the checker and the measurements do not change, since a schedule is as consistent as before |

The first machine checks each node with HAProxy's interval, timeouts and `fall`, over a new TLS connection each time. It fixes the states of each 100 ms, 150 ms ahead.
So the balancer reacts 150 to 250 ms later than HAProxy. It also applies `shutdown-sessions`, which a node that is too busy for three TLS handshakes would suffer in production.

## Cost

Generating 20 s of a schedule around its fault, on one core of a loaded guest:

| Workload | CPU | The longest 100 ms |
|---|---|---|
| `dense-fleet-crash-probed` | 2.8 s, or 2% of a machine | 104 ms, within the lead time |
| `dense-half-zone-loss-probed` | 2.5 s | 370 ms, so the first reconnects are 0.2 s late |

Each runner also keeps 12 bytes for each device. The report has `max_schedule_delay_s`, and a delay counts as latency.
The generator sorted all of a fault's reconnects at once, and now sorts 20 ms at a time. Digests of the steps of all 98 earlier workloads, scaled down, are the same before and after.

## What is not modelled

- A lost machine gets no connection from the moment of its loss. With HAProxy, some would first wait for the connect timeout of 500 ms.
- With `leastconn`, a node that declines soon has the fewest devices, and then nearly every connection counts as redirected. `keeping_s` says more there.
- One balancer sees all connections. Several would each balance their own.

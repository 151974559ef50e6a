# Finding the key or the disk at fault

## Problem

Behind a load balancer, the status named a slow node, but neither disks that were all slow, two devices with one id, nor the record whose queue was full.

## Options

These were compared by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Where to count a key's acquires | At its home, which sees all of them | At each origin: among 240 nodes, a device that reconnects every second visits one every four minutes. In the record: every acquire would store more |
| Bounding the counts | Misra and Gries's algorithm, with 8,192 keys for each 30 s | The first keys of a period, which a storm would fill at once |
| Naming a failing key | A list in the status, and a rate-limited log | Only errors, which applications often discard. Only the log, where one frequent failure hides the others |
| A handle's acquire time | Seconds, in the padding of the handle | In the record, at a cost for every write |
| Limits | One list that feeds two metrics, one alert and the status | A metric and an alert for each |

## Check

`TestOperatorDiagnosesIncidents` follows the manual on three processes for a shared id, a full queue, a stuck handle, an absent subscriber and exhausted client leases.

The trial's four incidents were repeated at 6472045, with six unchanged MQTT brokers behind HAProxy, 3,000 Paho devices and 600 messages/s. Each ran once, and only `roamkv status`, `locate` and `get` were used:

| Incident | What the status showed |
|---|---|
| One broker runs for 10 ms in every 100 | A warning names it as demoted (`slow`, and not `slow_disk`), and its probe says `keep`. Its `PAUSE` is 89 ms, against 4 to 13 ms |
| `strace --seccomp-bpf` delays every sync by 15 ms | `SYNC` is 23 to 24 ms on every node, against 0.7 ms. `RTT` stays at 1 to 3 ms |
| Two devices share an id | `session:twin` is the only flapping key, and is in the log |
| An offline subscriber's queue is full | `session:offline` is the only failing key, with its length and limit, and is in the log |

`strace -p` is a poor model of a slow disk, because it stops a process at every system call. It raised `RTT` to 14 to 21 ms, and the status then reported an overloaded cluster.

`PAUSE` exists because `SYNC` and `RTT` missed the first incident: a starved node measures them only while it runs, and its `RTT` was 0.8 ms.

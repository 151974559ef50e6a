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

The trial's four incidents were repeated with six unchanged MQTT brokers, 3,000 Paho devices and 600 messages/s, once each, using only `roamkv status`, `locate` and `get`:

| Incident | What the status showed |
|---|---|
| One broker runs for 10 ms in every 100 | Within 2 s, a warning names it as demoted (`slow`, and not `slow_disk`). Its `PAUSE` is 83 ms, against 1 to 2 ms |
| `strace` delays every sync by 15 ms | `SYNC` is 20 to 23 ms on every node, against 0.7 ms. `strace` also raises `RTT` to 7 ms |
| Two devices share an id | `session:twin` is the only flapping key, and is in the log |
| An offline subscriber's queue is full | `session:offline` is the only failing key, with its size and limit, and is in the log |

`PAUSE` exists because `SYNC` and `RTT` missed the first incident: a starved node measures them only while it runs, and its `RTT` was 0.8 ms.

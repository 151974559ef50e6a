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

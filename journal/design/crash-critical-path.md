# Shards install a map in parallel, and a tail is indexed without decoding it

## Problem

On 48 machines, new homes had rebuilt their directories 1.9 to 3.5 s after a crash. The lost node was the home of 2% of its own devices, so that alone misses a 99th percentile of 3 s.
Two runs showed four causes. The second had 40% of the load.

| Cause | Evidence |
|---|---|
| The two holders of the lost node's log decoded its tail during the installation, before their reports | In the second run, two members took 80 and 106 ms to install, and the others 7 to 45 ms. One of those two was the last reporter of nearly every home. Every grant of the lost node's records waits for that tail too |
| One goroutine locked ten mutexes in turn, and did all shards' work | An installation took about 7 ms of CPU time, but 15 to 100 ms, and up to 597 ms on machines that stalled. The data lane's reader waits for it, at each of three maps a second |
| One late link | A member's report reached two homes after 1.1 s, and a third after 2.6 s |
| Homes went to members whose demotion had just ended | Seven such members got all homes of the lost node and of a demoted one |

## Options

| Option | Result | Kept |
|---|---|---|
| Index the tail's encoded entries, instead of decoding, sorting and encoding them again | `BenchmarkTailReport`, 32,000 entries: 92, 96, 101 ms before, and 28, 31, 31 ms after. 316,000 allocations, and then 55,000 | Yes |
| Whoever locks a shard installs its pending map | A locked shard no longer delays the others' reports. Its own gain was not isolated: on five shared cores the kernel's scheduler sets the times | Yes |
| `CanRead` accepts a set with a running member at once | It was a quarter of an installation's CPU time | Yes |
| The fastest level of compression for a slow member's reports | Compression was an eighth of that time, on the members that have the least | Yes |
| A late report is repeated on the bulk lane | Unit test only; the cause of that link's delay is unknown | Yes |
| All reports on the bulk lane | Each crash would open a connection from every member to every new home | No |
| Grant a key before every member has reported | Not safe. The lost owner may have handed the record to the silent member, whose writes are only in its own log. No voter and no tail shows that. A query for one key needs the same member's answer | No |
| A second home that mirrors the directory | It could skip the reports only if each transfer waited for it, which adds a hop to every move | No |

## Wrong guess

The reports looked expensive. A dense member lists 10,000 keys for a crash, which takes about 2 ms.

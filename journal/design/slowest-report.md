# A new home still waits for every report

**Problem.** A new home grants no key that seems unowned until every member has reported (O8). On 24 dense machines, one slow node was the last reporter in 219 of 356 rebuilds. That count says nothing about how long they took.

## What a rebuild waits for

Two runs of `dense-fleet-crash` at 7bafc25b, on 48 machines. In the second, twelve machines lost 25% to 50% to the hypervisor. Times are those of each home's shards, from their own installation.

| Change of homes | Median, ms | Longest, ms | Mostly last |
|---|---|---|---|
| The crash, first run | 153 | 434 | A machine that lost 37% |
| The crash, second run | 226 | 710 | One that lost 47% |
| Three demotions in the first run's traffic | 116, 132, 272 | 194, 230, 738 | The demoted member, or another slow one |
| The same, with a member whose round trips took 1.2 to 4.3 s | 272 | | Not that member |
| Three returns of homes there | 100 to 131 | 132 | |

- **A report is small.** A dense member has 122 keys in a partition, which it lists without a search. A page takes 1,024, so each home gets one message from each shard, and there is no round trip.
- **It does not wait for its sender's backlog.** The map arrives on the control lane, and whoever locks a shard installs it. A node with 70,000 waiting callers on one core had reported after 130 ms.
- **A slow reporter adds 0.1 to 0.2 s,** nearly all of it in its installation.
- **The longest rebuilds were at slow homes,** whatever the last reporter: 1.3 and 1.1 s while the clusters were loading. Reports waited there behind other messages.

The devices reconnect over 2 s, and one home has 2% of their keys. So no rebuild decided a time to resume.
At 240 nodes, the median after a crash was 0.10 s in one run, and 0.58 s in one with a saturated machine that lost 46%, whose longest took 1.0 s.

## Options

| Option | Result | Kept |
|---|---|---|
| A report passes the other messages in the home's shard | Its wait there, p90: 57, 61 and 69 ms before, 18, 24 and 39 after. The median rebuild: 281, 243 and 230 ms, then 131, 237 and 178. The longest did not fall: 316, 347 and 283, then 435, 329 and 540 | Yes |
| [Slow members are no homes](slow-homes.md) | Removes most slow homes | Yes |
| [No reader waits for a locked shard](map-installation.md) | | Yes |
| A tail is repeated only after a marker | Unit test only. A holder sent each late home its page every 0.2 to 1 s, and each copy locks all shards of that home | Yes |
| No repetition on the bulk lane above 125 members, and new homes that are no neighbours | Unit tests only; see [K1569](../bugs/k1569-large-fleets-miss-targets.md) | Yes |
| A slow member reports on the data lane first, which needs no handshake | At 2 Mbit/s the median rebuild after a crash rose from 174, 176 and 183 ms to 228, 236 and 249. With a fifth of a CPU it gained nothing. On the fleet, a handshake seemed to cost 45 ms | No |
| A dead home: each new owner first commits a claim on all voters, who then prove that nobody serves a key | Not built. It adds a direct write to every move, on the machines that saturate first, to save 0.2 s for 2% of the keys in a crash | No |
| A live home hands its directory to its successors | Not built. In a demotion it is the slowest member, and would send 47 times as much as its report. It must also stop and say so, which takes as long as that report | No |
| A live home names only the keys that a late member may own: its listings, and the transfers to it | Not built. It costs a move nothing, and seems safe, since a late report could claim no other key. But it helps only drains and returns, which took 0.1 s, and would need about as long to notice and ask | No |

The local runs had six or seven nodes on three cores, one of them pinned or throttled, in three alternating pairs.

## Wrong guesses

- That the slowest reporter makes a rebuild slow. Somebody is always last.
- That a rebuild is too expensive for a transient delay. That belief kept the homes on slow machines, which cost far more.

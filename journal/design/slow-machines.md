# Slow machines, and repairs in an overload

**Problem.** On 24 uneven machines, one dense run had 140 changes of demotion and 4,400 maps, expelled two running nodes as unreachable, and could not finish a drain. In another, keys of one slow node got no answer for a minute.

## Reproduction

Both ran on three shared cores, so they show causes and no rates.

| Workload | What it showed |
|---|---|
| `uneven-9`: nodes with 25%, 50% and 70% of a CPU, a fourfold burst, a crash and a drain | The slowest node said that it was in a minority 0.7 s after the overload signal had ended. That signal changed eight times. The copy after the crash took 70 maps. Each rebuild waited 0.2 to 3.8 s for the slowest node |
| `slow-owner-6`: one node with 5% of a CPU | It stayed a member throughout. The same keys timed out every 10 s for as long as it was slow, and its peers' connections and handshakes timed out too |

## Causes and changes

| Cause | Change | Its own effect |
|---|---|---|
| Queues counted as broken links | [K34](../bugs/k34-working-nodes-expelled.md) | No resignation in its scripts |
| Nothing removed an owner that renewed but did not answer | D7 | `slow-owner-6` expels it 17 s after its slowness begins, of which 5 s were an overload, and then every 12 to 13 s. In the simulator it takes 11.8 s |
| At the start of an overload, the member with the oldest report seemed to be the only slow one (seed 1011727) | Its own report is left out of its comparison (D2) | That seed demotes nobody |
| `saturated` ended after a fixed 10 s, and each cycle moved the homes twice | The back-off of `late`, in one type | A member that is prompt only while it sheds is demoted 6 times in 10 minutes. A fixed hold allows 58 |
| Each return from a demotion compared all of the node's keys at once, and persistent slowness copied them at once, overload or not | Such copies are moves (D8) | At most an eighth of the partitions, and none in an overload |
| Three voters that were late in turn reached four closed sets, which forced a full copy to a substitute | Eight sets while no copy is missing | No full copy in 20 overlapping demotions |
| 32 s of slowness moved any amount of data | A second for each 10 MiB | 3 GB wait for the limit of 5 minutes |
| Every finished copy of a partition made a map, up to ten a second | A budget (D9) | Two a second after the first 20 |

## Together

`dense-6` with 1.8 million records and 30 s, one node at 60% of its CPU, and a crash during 17 s of twice the load. Three alternating runs on an idle machine of 32 cores, of 3a57c5ee with and without the changes above:

| | Before | After |
|---|---|---|
| Maps | 375, 344, 205 | 122, 113, 95 |
| Changes of demotion | 19, 10, 8 | 11, 6, 4 |
| Unfinished operations | 1,861,271; 473,920; 0 | 0, 0, 0 |
| 99% of the lost devices resume, s | 27.4, 24.0, 15.7 | 13.8, 14.4, 10.4 |
| False expulsions | 0 | 0 |

The first run before had the busiest host, and in the last run after, the crash hit no voter. The machine is overloaded in all of them.
In three of the six, the slow node's only neighbour in its zone was demoted next, because it had taken twice the writes. Requiring more evidence against such a substitute would also delay the demotion of a whole slow zone, so that was not tried.

## Slow handshakes

At 1,000 nodes, handshakes with the slowest machines took over 10 s, and their peers kept routing around those links. By the code, each such switch made its node test all 999 links, which opens them at once instead of one by one. Each search also tried new relays in every round, with a handshake for each.
The transport now says that a link waits for a handshake, and M15 treats that as a queue. A script of 30 monitors then opens no further connection, where it opened all. This was not measured on a large cluster.
Session resumption was not built: it shortens only a pair's second handshake, and a new cluster has only first ones.

## Options that were not taken

- **Homes report their overdue transfers.** That measures the harm directly. But an owner may rightly defer a transfer while its voters are down, and only a marker tells that from a queue, which is the round trip again. It would also expel on one member's word.
- **Expelling only while somebody waits.** Every rebuild waits for every member, so the next crash would find the slow owner still there.
- **No expulsion during any overload.** That signal needs only 10 ms of queueing on half of the members, so a dense fleet has it at every peak. The factor of 32 is the one that demotions already use then.
- **Keeping a late member out until the overload ends.** Its substitute would carry twice the writes meanwhile. A new set costs nothing, so only the copy waits.

## What remains

- A rebuild still waits for the report of the slowest member: 1.1 s after the crash in `slow-owner-6`. Nobody may take a record past a member.
- A node that stays too slow is expelled again every 12 s, and its second expulsion makes it `flapping`. Its devices should move, which is the load balancer's part.
- A slow link delays its partitions' direct writes by about 420 ms at its onset. For the first 250 ms it looks like a pause, which must not demote, and the median and D6 add the rest.

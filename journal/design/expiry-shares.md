# Shares of wills and expiries

**Problem.** One queue served all hints (H12) in the order of partitions, so any backlog delayed everything behind it ([K1554](../bugs/k1554-mass-expiry-delays-wills.md)). The aim is that unrelated wills and expiries are at most 2 s late.
That includes a will beside the wills of another node, and an expiry beside other expiries, so a share for each kind is not enough.

| Option | Result |
|---|---|
| A separate round for headers with a holder | Not built. It separates kinds, and not two crashes or two deadlines |
| The newest first | Not built. A backlog that is still growing buries an unrelated key at once |
| Cohorts by key prefix | Not built. Keys that begin with a random id would each be a cohort |
| Cohorts by cause that hold up to 131,072 keys each | Wills were 0.3 s late, but expiries 2.5 and 2.7 s: queueing the million keys stretched one search |
| **The same with 4,096 keys, and a list of the partitions that have more** | Chosen. A search only counts the other keys |
| Cohorts at the voter alone | With 500,000 wills and a subscriber that takes 25,000 a second, 200 other wills were up to 12.5 s late. They waited in their owner's queue of events, which now has cohorts too |
| A signal from voters that slows writes with a deadline | Not built. It needs a new message, and a second rule at every owner |
| **A window of hints that doubles while the backlog grows** | Chosen. It is local, and throughput follows slots |

The search after a departure used to visit every stored key at once, twice, in the second in which the takeovers begin. Each partition now remembers its shortest limit, and is searched only when that can have passed: after 42 s at the defaults.
A write with a near deadline lists its key, where it used to cause a search of its partition.

## Results

Three stable nodes and the clients shared three cores of a busy machine. The unrelated work is 200 wills, and ten expiries a second that the feed returns. Each figure is the latest of one run.

| Backlog | Before | After |
|---|---|---|
| A million keys with one deadline | Wills 43 s late | Wills 0.2 and 0.3 s, expiries 1.6 and 1.6 s |
| A million keys with one time to live | Not run | Wills 0.2 s, expiries 1.5 s |
| A crash with 200,000 handles | Expiries 9.2 s | Expiries 1.1 s |
| A crash with 500,000 handles, before the cohorts were cut to 4,096 keys | Not run | Wills 0.2 s, expiries 1.2 s |
| A crash with 500,000 wills | Not run | Wills 0.4 s, expiries 1.9 s. With 5,000 unrelated wills, and tests on the same cores: 2.1 and 2.2 s |
| `SET … EX 2` at 80% of the write capacity | The backlog grew without bound | No backlog. The writes slow to 51% and 54% |

After a crash of one of four nodes with 300,000 records, 99% of the devices resumed after 3.5, 3.0, 3.7, 2.7, 2.5 and 4.2 s before, and 4.1, 3.8, 2.3, 2.5, 3.5 and 3.4 s after. The means are equal, so the later search has no gain that these runs can show.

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

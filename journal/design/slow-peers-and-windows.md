# Slow peers do not set a node's windows

**Problem.** A forward passes through its home, its owner and that owner's two partners. If a fifth of the machines are slow, over half of all forwards meet one. The median latency then rose although the node and most peers were idle.
The window narrowed, and its slots expired later. In one run each healthy node completed 900 of its 4,400 forwards a second, with 40% of its cores idle.
The voters' mean latency had the same flaw: it extended the time before a late holder was bypassed.

| Option | Result |
|---|---|
| A window for each peer | The origin does not know a record's owner, or that owner's holders |
| Twice the slots, and no narrowing below 500 ms | [Carried the peak](../measurements/dense-fleet-waiting.md), but allows as long a queue at every hop of a takeover in a real overload |
| Narrow only while the node's own ticks are late | A timer's goroutine runs first, so ticks were nearly on time on a saturated node |
| **The lower quartile in place of the median** | Chosen. Queues delay all work, so in an overload the two are close |
| **More slots in a large cluster while that quartile is low** | Chosen. A dense node needs 4,400 forwards and up to 11,000 acquires a second, and slow work still holds a slot for eight times the quartile |

In the unit test, three fifths of the work take about 1 s and the rest 20 ms, and a backlog waits. The quartile completes 1,007 a second and the median 849, where 2,400 were expected.
A window that is full of slow work gets no prompt samples, so any estimate rises. Ignoring the work that others have overtaken would fix that, but could lock onto one fast path in a real overload, and was not built.
Neither was measured alone on real machines, whose speeds differed more between runs than any such gain.

The added slots changed nothing on one machine, whose cores are the limit. `storm-overload-24` completed 92,000, 129,000 and 137,000 takeovers a second without them, the first with steal, and 130,000 to 140,000 with them.
The other devices' p99 was 679, 224 and 155 ms, against 300, 152 and 220.

# K224: the format rose while the last old node was down

State: fixed

**Found** by a model, as a tester. The last node's upgrade failed, it was down for 70 s, and its former release was then refused.

**Cause.** The leader looked only at present members. Each new leader also restarted the minute, so frequent elections could postpone the format for ever.

**Fix** (M12). An absent node counts with the format that it last supported, until it is decommissioned or removed, or for 24 hours. Every coordinator runs the timer.

**Limit.** The former formats have no field for absent nodes, so a coordinator knows only the departures that its process has seen or replayed from its Raft log. Only the leader of the moment learns of a `remove`.

**Cost.** An old node that never returns delays the format by a day, unless an operator removes it.

**Tests.** `TestFormatAwaitsAbsentNode`, `TestFormatRisesWithoutNodeThatWillNotReturn`, `TestElectionsDoNotPostponeFormat`.

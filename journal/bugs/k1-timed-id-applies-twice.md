# K1: a timed request id applied twice after cluster time had gone back

State: fixed

**Found** by a model, in the simulator, whose schedules were then changed to avoid it. A tester showed it on real processes: after `step-time`, after a restart with slow clocks, and after a suspend.

**Cause.** A record ignored its request floor while that was in the future, so that a step back would not refuse new ids.

**Fix** (O22). A timed id that is not in the log is refused whenever the floor covers it. That depends on no clock, since the floor and the purge cutoff never fall.

**Cost.** After time has gone back by more than 30 s, a record that has dropped an id, or was created under a later cutoff, refuses new timed ids with `request id expired`, until their times pass the floor.
No node can avoid that: an id that was made at some time and forgotten, and a new id of the same time, look alike. Plain ids are not affected.

**Tests.** `TestTimedRequestIDIsNotAppliedAgainAfterTimeGoesBack`. The simulator's schedules with timed ids have suspends again, and now also wrong clocks.
With the fix removed, 4,000 seeds still did not find the bug, so the experiment *repeat of a timed id after a step back* forces it.

# K461. A duration of `0s` selected the default silently

State: fixed

**Found by** a model, as a tester: `grace_period = "0s"` meant 45 s, and `drain_delay = "0s"` up to 10 s. The manual says neither.

**Cause.** The settings go into the library's `Config`, in which zero selects the default.

**Fix.** `drain_delay` and `drain_period` honour `0s`. `timeout`, `idle_release` and `grace_period` refuse it, because honouring it would fail requests or end the sessions of a cluster that relied on the default.

**Cost.** A configuration with one of those three at `0s` must drop it.

**Test.** `TestZeroDurationNeverSelectsDefault`.

# K633: `failover.py` spent most of the grace period on frozen nodes

State: fixed

**Found** by a model, as a tester. With 25,000 devices and two frozen nodes, the first round took 45 to 60 s.

**Cause.** Each random pick of a frozen node cost the socket timeout of 10 s, and could repeat. Stalled pipelines started 250 ms apart, which is 12 s for those devices.

**Fix.** The script probes another address every 250 ms, and takes the first that answers. Each consecutive stall halves the interval between pipelines.
With two of six nodes frozen, the first round now ended 19 s after the freeze in three runs, against 25, 35 and 35 s.

**Cost.** One more `ROAM.NODES` for each attempt. A slow node reaches the limit of 32 pipelines sooner.

**Test.** `TestFailoverScriptSkipsFrozenNodes`. The interval was only measured.

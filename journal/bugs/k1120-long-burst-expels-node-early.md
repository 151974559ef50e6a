# K1120: on a saturated host, a long burst expels its node before 10 s

State: open

**Found** by a model, when `TestBurstOfHandshakes` began to time the expulsion. A starved node should stay for 10 s (M16). It rejoins and keeps its handles in either case.

| The test's cluster, host and watcher, on a busy machine | The burst takes | Expelled within 9 s |
|---|---|---|
| Have one core | Under 10 s | 0 of 6, and none later |
| Share one core with a second test | About 17 s | 8 of 50, after 3.9 to 8.2 s |

**Cause.** Not traced. In the four runs that recorded it, the reason was `silent`, and the process of the leader had no pause over 120 ms. So the watcher sent no notice for a whole lease, or did not get the core.

**A wrong test.** An earlier version began no handshake after 5 s, to stay within the 10 s. On the shared core it failed 23 of 24 runs, presumably because nearly all handshakes begin at once and then wait.

**Test.** `TestBurstOfHandshakes`. It fails at any expulsion in a burst of under 9 s, and allows this failure in a longer one.

# K1120: on a saturated host, a long burst expels its node before 10 s

State: fixed

**Found** by a model, when `TestBurstOfHandshakes` began to time the expulsion. A starved node should stay for 10 s (M16). It rejoins and keeps its handles in either case.

**Cause.** A log of every poll showed that the watcher ran throughout. In the middle of the burst the node ticked regularly again, and its probe of the run queue passed quickly, but no grant reached it for seconds more. The watcher then sent no notices.

**Fix.** Notices that have begun continue while the grant stays overdue and the process uses a fifth of a processor (M14). So a busy node that is cut off just as it starves can also stay for 10 s.

Two tests shared each core, so that the burst took about 15 s:

| Rule | Runs with an expulsion before 9 s |
|---|---|
| Before | 6 of 24 |
| Continue after 0.5 s without a tick | 1 of 48 |
| Also after more notices than one slow probe causes | 1 of 100 |
| Continue while 32 goroutines are runnable | 16 of 112 |
| **Continue while the process is busy** | 0 of 112 |

**Wrong guess.** The reader was thought to wait in a long local run queue, but the count of runnable goroutines did not show that. What it waits for is not known.

**A wrong test.** An earlier version began no handshake after 5 s, to stay within the 10 s. On the shared core it failed 23 of 24 runs, presumably because nearly all handshakes begin at once and then wait.

**Tests.** `TestStarvedNodeGetsNoticesWhileItStaysBusyWithoutGrant` and `TestBurstOfHandshakes`.

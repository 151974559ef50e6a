# K31: clusters on starved cores recover slowly or never form

State: open

- **Found by:** models that reviewed the project, in its journal or manual. A model saw it again, as a tester.
- **Symptom:** three [emulated machines](../design/process-environment.md#running-the-deployment-files) took up to three minutes to recover. 200 nodes on 14 saturated cores were still `degraded` 3 minutes after a crash of all.
- **Cause:** not traced. Peer handshakes timed out for over 100 s. [K70](k70-long-raft-log.md) may have been a part of it.
- **Tried:** 132 nodes recovered in 24 s. One run of 24 nodes on a single core formed its cluster, and all devices resumed 28 s after a crash of all nodes.
- **Seen again:** 50 nodes on two cores formed no cluster in 60 s. Twice, nine or more clusters of 3 to 6 nodes shared two cores with compilers or linters, and most were not healthy after 2 minutes. In the one whose logs were read, each leader lasted 1 to 2 s.
- **At 240 nodes:** on 32 otherwise idle cores, with 120,000 records and 5,000 operations/s at c68ee08, all devices resumed 3.0 s after the loss of a zone, but 64 s after a crash of all nodes. That run had 987,711 errors and no violation. The devices' retries probably saturated the cores; it was not traced.
- **One cause is fixed:** such nodes [finished almost no handshakes](../design/cost-per-peer.md#beside-thousands-of-callers). With 48 nodes on three busy cores, 30,000 devices and a crash of all, the devices then resumed after 38 s in one run, and not within 50 s in another. A third, before that change, had no map for 50 s, which was not traced.
- **A second cause is fixed:** each leader lasted a second or two, because the election timeout returned to 300 ms once one had committed. It now doubles with each leader that was only late (M2).
  After a crash of those 48 nodes, one run had 12 leaders in 25 s before, and one had 3 after. `TestLeadersThatAreOnlyLateStopCausingElections` shows it.
- **That did not shorten the recovery.** All devices resumed after 38 s before, and after 41 s; a run with profiling had only half after 42 s. In its profile no part stands out: 27% read sockets, 18% write them, 14% are ticks, 6% handshakes and 3% the callers.
  The three cores complete 1,000 to 3,000 takeovers a second, since no two messages share a packet. That run also had 19 s without a finished rebuild, which was not traced. Each run routed around 300 or more links that were only late.
- **Test:** none, for what remains. That workload needs a minute of three saturated cores, and its result varies.

# K1971: the handles of a lost reclaim wait for every other home

State: fixed

- **Found by** a model, in a review of the fix of K1555. It was shown in a unit test, not on real processes. No release had it.
- **Symptom.** A node rejoins, and one of its reclaims (H27) is lost while another home cannot answer, as during a blocked log (L10). The lost page's handles resume only at their first use or on a report, so an idle one can miss its takeover until the block ends.
- **Cause.** The sweep lists no handle while any reclaim is pending. K1555 removed the timeout of 2 s that had bounded this, together with its test.
- **Fix.** A lost page gives its handles to the sweep at once, as a refused one does.
- **Test.** `TestLostReclaimDoesNotWaitForAnotherHome`.

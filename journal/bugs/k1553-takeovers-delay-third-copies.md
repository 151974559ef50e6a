# K1553: a few takeovers delay the third copies for over a minute

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Four nodes store 800,000 records. One is killed, and its 12,000 devices reconnect at 150 a second. Three copies are back after 67 s, while the survivors use 0.3 cores in all. That takes 9 s without reconnects, and 8.9 s with v0.4.0. In the dense fleet, they were not back after a minute.
- **Cause.** `copyPace.recordLoad` calls a voter busy from 32 loads of attached tokens in half a second, whatever its load. `refillCopyBudget` then divides the budget by 32 for 6,000 ticks (B12). Starvation stretches those ticks, and each incarnation starts them again.
- **Fix.** A voter is busy only from 32 such loads whose reads took 10 ms, or in a storm of 2,000 a second. The storm counts without a wait, because its owners need the same processors.
- **Cost.** Fewer takeovers than that now share the nodes with a copy at its full budget. The dense fleet, whose storms are far above that rate and still yield for up to a minute, was not measured again.
- **Tests.** `TestCopyDoesNotYieldToFewTakeovers` and `TestVoterIsBusyOnlyWhileTakeoversWaitForItsReads`.

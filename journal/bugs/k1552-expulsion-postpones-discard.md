# K1552: an expulsion restarted the delay after which a former voter frees its disk

State: fixed

- **Found by** a model, from the code and then on real processes.
- **Symptom.** A former voter that was paused after 4 minutes still had all of its copies after 6.
- **Cause.** The deadlines were in the incarnation's `Voter`.
- **Fix.** The next incarnation inherits them. A new process cannot, so stale data (R6) now has no delay: it would be erased before any use. That bounds the time under restarts by the next repair. A disk near its reserve waits for neither (R27).
- **Cost.** None.
- **Tests.** `TestExpulsionDoesNotPostponeDiscard` and `TestStaleDataOfFormerVoterIsDiscardedAtOnce`.

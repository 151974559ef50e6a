# K1590: a subscriber's planned stop drops its acknowledgements

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Two subscribers handle 10,000 wills, and one calls `Drain` and `Close`. 2,500 to 3,000 wills come twice, and 400 to 1,000 if it first waits for `HandleEvents` to return.
- **Cause.** `Inbox.StartAcknowledgement` only queues, and the queue is paced at 5,000 a second. No step of the stop waits for it, and after `StopAdmitting` the rest is refused.
- **Fix** (N4). A node that is ready to leave hands out no more events, and routes its queued ones again. It awaits the acknowledgements of the taken ones, and then their commits, unpaced. `Close` awaits only the commits.
- **Cost.** A drain takes up to 5 s longer if a handler has just failed, and either stop waits for its backlog: up to 5 s in `Drain`, and 2 s in `Close`.
- **Tests.** `TestCloseCommitsQueuedAcknowledgements`, `TestStopAwaitsTakenEventsAndReturnsTheOthers`.

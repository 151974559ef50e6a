# K1590: a subscriber's planned stop drops its acknowledgements

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Two subscribers handle 10,000 wills, and one calls `Drain` and `Close`. 2,500 to 3,000 wills come twice, and 400 to 1,000 if it first waits for `HandleEvents` to return.
- **Cause.** `Inbox.StartAcknowledgement` only queues, and the queue is paced at 5,000 a second. No step of the stop waits for it, and after `StopAdmitting` the rest is refused.
- **Proposed fix,** untried. Before `StopAdmitting`, stop handing out events, and await the taken ones and that queue.
- **Test.** None. It has not been written.

# K1764: each failover asks for a session's expiry event again

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** `reportsExpiry` causes a second event, at a second real expiry, if a failover came between the two.
- **Cause.** Each continuation repeats `ONEXPIRY`, since an acquire replaces the request.
- **Not fixed.** No fix was written. The client cannot know whether the event has fired, so the node would need an option that keeps the request.
- **Test.** `test_continuation_does_not_repeat_request_for_expiry_event` is the expected failure.

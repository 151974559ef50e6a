# K210: ended sessions filled a topic's record in examples/mqtt

State: fixed

**Found by** a model, as a tester. After 14,563 sessions, every new subscriber of the topic was disconnected.

**Cause.** Only a publication removed a subscriber whose session had ended.

**Fix.** A subscription that finds the record full removes ended subscribers first. If all are live, the SUBACK refuses it. A periodic sweep removes the rest, and with them the records of unused topics.

**Cost.** The sweep reads each subscriber's session once for each of its topics, every five minutes. So does a subscription to a topic that is full of live subscribers.

**Tests.** `TestEndedSubscriptionsMakeSpaceInTopic`.

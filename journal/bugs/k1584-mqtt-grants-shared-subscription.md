# K1584: the MQTT example grants shared subscriptions that it does not serve

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** The broker acknowledges such a subscription, and no message to `jobs` arrives.
- **Cause.** It does not support shared subscriptions, and does not refuse them.
- **Proposed fix,** untried. Refuse them.
- **Test.** None. It has not been written.

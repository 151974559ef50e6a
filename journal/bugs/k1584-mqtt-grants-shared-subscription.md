# K1584: the MQTT example grants shared subscriptions that it does not serve

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** The broker acknowledges such a subscription, and no message to `jobs` arrives.
- **Cause.** It does not support shared subscriptions, and does not refuse them.
- **Fix.** It refuses every filter that starts with `$`, which MQTT reserves for the broker. Clients can thus no longer exchange messages under such topics.
- **Test.** `TestSharedSubscriptionIsRefused`.

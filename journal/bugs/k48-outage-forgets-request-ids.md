# K48: after an outage, a short log or a full node forgot request ids

State: fixed

**Found** by models, as testers. After an outage of 42 s, a repeat applied twice if its node was above 85% of its memory, or its record had 2 MiB of ids.

**Cause.** The expiry that an outage renews (O20) only chose how many spare bytes a log kept. The test for dropping an entry used the stored expiry.

**Fix.** `getRequestRetention` returns both the required and the preferred end of an id, for the log, the sweep of idle records and the tombstone's deadline.
Nothing is dropped before the required one. A forward step of cluster time counts as an outage, so it had the same bug and has the same fix.

**Not chosen.** Dropping ids without a leader if the record keeps committing. Its owner cannot see whether other nodes can reach it then.

**Cost.** While the cluster has no leader, and for 40 s after any outage, a record drops no id. After 4 MiB, about 100,000 increments, it refuses new ids retryably. Writes without an id go on.
`TestRequestIDsOfLongOutageLeaveCapacityForNewOnes` required the opposite, and so the bug. `TestFullLogRefusesNewIDsUntilWindowAfterOutage` replaces it.

**Test.** `TestOutageRenewsRequestIDsDespiteLackOfCapacity`.

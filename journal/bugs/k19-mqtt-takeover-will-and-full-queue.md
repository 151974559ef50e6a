# K19: examples/mqtt omitted a takeover's will, dropped messages beyond 1,000, and needed Linux to refuse a delayed CONNECT

State: fixed

**Found by** a model's review.

**Cause.** The example treated every takeover as a return after a fault, acknowledged what a full queue refused, and had only `TCP_INFO` for a socket's age.

**Fix.** A broker without a recent fault publishes the will of a replaced connection itself, as MQTT 3.1.1 requires. It does the same for a broken socket, because `Abandon` loses the will to a quick reconnect.

A full queue moves to a page, a record of its own. Beyond 64 pages the message gets no PUBACK. Withholding it at 1,000 was rejected, because one offline device would soon stall a back end. So was closing the publisher's connection, because it would repeat that message before any other.

On other systems, the age counts from the last time that `Accept` found the listen queue empty.

**Cost.** A session can take about 60 MiB, and a topic's publishers get no PUBACK while one of its subscribers is at that limit. A takeover's will can follow the new connection's first messages. A broker of an earlier release does not read pages, so they wait for the client's next connection to a new one.

**Tests.** `TestTakeoverPublishesWillOfLiveConnection`, `TestBacklogBeyondOneRecordIsDeliveredInOrderAcrossCrash`, `TestConcurrentPublishersLoseNothingInFullQueue`, `TestFullBacklogWithholdsOnlyItsPubacks`, and `TestDelayedConnectLeavesLaterSessionUndisturbed` with the tag `roamkv_portable`.

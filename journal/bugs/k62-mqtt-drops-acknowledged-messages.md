# K62: examples/mqtt dropped acknowledged messages for a connected subscriber

State: fixed

**Found by** a model, as a tester. With a round trip of 200 ms and 20 messages of 16 KiB a second, 15 of 300 never arrived.

**Cause.** The queue was trimmed only when nothing was in flight, which never happens in a steady stream. Acknowledged entries filled the record, and the publisher's broker dropped the next message.

**Fix.** `trimBacklog` removes the acknowledged prefix after each PUBACK, one commit at a time. A full queue no longer drops anything (K19).

**Cost.** Up to one commit for each PUBACK.

**Tests.** `TestSteadyStreamIsTrimmedWhileMessagesAreInFlight`.

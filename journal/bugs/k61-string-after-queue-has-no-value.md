# K61: `roamkv get` omitted the value of a string whose key once had a queue

State: fixed

**Found** by a model, by review. `GET /v1/record` showed an empty queue in place of the value, and `get --raw` called the record a hash.

**Cause.** The admin server inferred the type from the field count and the last sequence number. A removed queue keeps its numbering (Q2).

**Fix.** It reads the stored type, and shows a queue only if that exists.

**Test.** `TestRemovedQueueIsNotShown`.

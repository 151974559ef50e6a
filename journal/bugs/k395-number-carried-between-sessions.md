# K395: a plain number from outside its session skips or trims unread entries

State: fixed

**Found** by a model, as the rest of [K12](k12-plain-number-matches-later-queue.md). A program keeps the number 1 while its queue is recreated without a token, or its cluster is restored.
It then passes it under a new token, to a trim in `Draft.Apply`, or to `Record.QueueAfter`. The new queue's first entry is skipped or removed unread. `Record.ReadQueue` does the same with a cursor that was parsed from a plain number.
The manual allowed plain numbers only within one session or one `Update`.

**Why plain numbers could not be made safe.** Take two programs in the same session, draft or snapshot. One has its 1 from the earlier queue, and the other has just read it from this one.
Both make the same call on the same state, since a read changes nothing and a purge has left no trace of the earlier queue. The second must succeed, so the first does too. Each way out breaks a promise:

| Option | What it breaks |
|---|---|
| Never repeat a number | Numbers from 1, and bounded storage. It was built and withdrawn; see K12 |
| Refuse plain numbers everywhere | Correct programs that use them within one session, such as the MQTT example of the second release. `QueueAfter` cannot return an error |
| Accept only numbers that the session has read | Local reads leave no trace, and a session may take its numbers from an enqueue on another node, or from a field of the record |

**Fix.** The second option. Reads and trims take only a cursor, 0 or "all", and every read returns cursors. `QueueAfter` and `TrimQueue` are removed. An owner takes a number without a queue id for a reset.

**Cost.** A program that stored a number reads from 0 once. A trim needs a read first, since an enqueue returns no cursor: see [the design](../design/typed-ids-and-cursors.md).

**Tests.** `TestSessionRefusesPlainNumbers`, `TestOwnerRefusesPlainSequenceNumber`, `TestPositionFromOutsideSessionSkipsNoEntry`.

# Request ids and queue cursors as types

**Problem.** A plain request id could apply twice ([K14](../bugs/k14-late-plain-id-applies-twice.md)), and a plain queue number could skip entries ([K395](../bugs/k395-number-carried-between-sessions.md)).
Both had safe replacements, but the unsafe forms were the shorter ones to write. The options below were reasoned, not measured.

| Question | Choice | Rejected |
|---|---|---|
| The Go types | Structs with unexported fields, which only the library and a parser fill | `type RequestID string`: an untyped constant converts to it, so `WithRequestID("order-17")` would still compile |
| The zero `RequestID` | It fails the write with `ErrInvalidRequestID` | "No id", as the empty string was: an unset variable would silently lose the protection |
| The zero `QueueCursor` | The start of every queue. A read returns all entries, and a trim removes none | |
| What an enqueue returns | Its sequence number, as before. No read or trim accepts that | A cursor. An owner of the previous release, and every result that it has logged, lack the queue's id. Adding a read to the step would change its fingerprint, so a repeat through the other release would be rejected. It would also break each program that only counts or logs the number |
| A plain number in a transaction | The whole transaction fails | Only that command, as for other invalid arguments: a consumer would commit its changes without its trim, again and again |
| `WITHCURSORS` | Accepted, and still part of the fingerprint | Dropping it from the label: the repeat of a read through the other release would be rejected |
| A plain id that the previous release forwards | The owner keeps that release's check, in 10 lines | A refusal: clients of nodes that are not yet upgraded would fail, depending on where their record is |
| A refused plain number that it forwards | The first results, or else an unknown outcome | "Not applied": that was final only with a logged refusal for each live token, which is deleted |

**Stored data.** A log entry holds only a digest of its id, so entries of plain ids open and expire like any other.

**A wrong guess.** The check of an id's form seemed to belong in `core.Submit`. But the owner must decide about ids without a time anyway, so it is the one place that never runs them, and the front ends only improve the error.

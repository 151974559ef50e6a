# K47: a repeat's arguments decoded the first run's result

State: fixed

**Found** by a model, as a tester. A `WATCH` transaction that repeated its request id with `WITHCURSORS` added panicked its node, and then each node that the client tried.
Other repeats got a false `QUEUERESET`, other fields than the first reply had, or a success for an entry that was never stored.

**Cause.** Two steps that both required a revision matched if their kinds and names did, because a client computes other arguments for a repeat.
The front end then decoded the logged result with the repeat's flags, cursor and field names.

**Fix** (O16).

- The shape of a fingerprint also covers flags, and a label on each read: its command, and the arguments that only the front end interprets.
- The owner checks a queue's cursor, and returns a page that has the queue's id and the missed count. Decoding it needs no operation, and checks every length.
- Arguments count as computed only if the connection used the key between `WATCH` and `MULTI`. Otherwise a repeat must have the same ones.

Labels and pages need format 5. Before it, a step with a flag, or with a read of a queue or a whole record, matches only with equal arguments. An entry from before the upgrade still matches its repeat.

**Not chosen.** Rejecting every repeat with other arguments would take the first reply from each client that runs its `WATCH` loop again.
After a read, no node can tell a recomputed argument from a mistaken id, so such a repeat still gets the first reply.

**Cost.** A client that reads the watched key on another connection gets `request id reused` for a recomputed repeat. That error says that the first run stands (K15).

Since the fix of K12, both scripts of this bug need cursors in place of plain numbers. In the adapted copies, the first trims all entries in place of three, and also repeats with `WITHMISSED`, since `WITHCURSORS` is now the default.
The second stores the cursor that its read returns. Both pass. On 54dce99 the first still crashes nodes, and the second still gets the false `QUEUERESET`.

**Tests.** `TestRepeatReturnsFirstReplyOrIsRejected` (all pairs of 27 commands), `TestRepeatWithRecomputedCursorReturnsFirstPage`, `TestWatchWithoutReadAllowsNoOtherArguments`,
`TestDerivedArgumentsDoNotCoverResultFormat`, `TestFingerprintOfFormat4IsUnchanged`. `TestRepeatOfWatchedTransactionMayComputeOtherValues` now reads the key, as a client that computes values does.

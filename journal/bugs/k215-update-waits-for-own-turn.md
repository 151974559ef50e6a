# K215: an `Update` whose closure read its key waited for its own turn

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** the closure called `Node.Get` of its key while the holder wrote on another node. After about 19 attempts, the update failed with `ErrUnavailable`.
- **Cause:** during a turn, both the origin and the owner let only its end pass. The read waited until the turn had expired, and the holder's write then conflicted again.
- **Fix:** reads of the Go API on the turn's node run during the turn. They change nothing, and their callers have no earlier request that they could overtake. A Redis pipeline's reads may have one, and still wait.
- **Limits:** a remote owner needs format 5 (K40), since an earlier one would hold the read in front of the turn's end. A closure that writes its own key conflicts with itself.
- **Cost:** the commit of an `Update` may wait for one batch of its node's reads.
- **Tests:** `TestUpdateMayReadItsKeyThroughNode`, `TestOnlyReadsWithoutPredecessorRunDuringTurn`.

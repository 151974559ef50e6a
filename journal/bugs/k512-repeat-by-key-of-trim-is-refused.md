# K512: the repeat by key of an applied trim was refused

State: fixed

**Found** by a model, as a tester of the fix of K12. A trim with a plain number applied under a token and a request id. Its repeat by key got `ERR a queue cursor is required`, which reads as not applied.

**Cause.** The receiving node refused the number before the owner had looked up the id. The Go library did the same.

**Fix.** With a request id, such a request goes to the owner under a token that is never current. It returns the id's first results, and otherwise applies nothing and gets the same error as before.

**Cost.** That refusal takes a round trip, and needs the key to be available.

**Limit.** The default reply of a queue read follows the repeat's form: numbers with a token, and cursors by key.

**Tests.** `TestRepeatByKeyOfAppliedTrimReturnsFirstReply`, `TestRepeatByKeyOfAppliedTrimReturnsFirstResult`.

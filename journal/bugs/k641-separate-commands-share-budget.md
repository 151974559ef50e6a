# K641: with a declared `read_timeout`, separate go-redis calls shared one budget

State: fixed

**Found** by a model, as a tester of the fix of K455. A client with `read_timeout=60s` wrote 5 KB to a blocked key, and then alternated blocked and available keys. From 54 s to 60 s, all its calls were refused.

**Cause.** After a large pipeline with a timeout, the next input may be its next piece (K511). Every later timeout renewed that assumption.

**Fix.** The node adds up the intervals without input after which the pipeline may have been complete, and drops the assumption at 5 s. Separate calls spend nearly all their time in those, and a pipeline in transit almost none.

**Rejected.** A fixed window of 5 s would give the rest of a long pipeline on a slow link a new budget.

**Cost.** None with the default `ReadTimeout`. With a longer one, a pipeline whose gaps at the ends of answered commands add up to 5 s gets a new budget.

**Test.** `TestSeparateCommandsLeaveBudgetOfLargePipeline`.

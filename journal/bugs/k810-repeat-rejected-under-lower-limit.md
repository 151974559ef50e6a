# K810: a repeat was rejected after the record limit was lowered

State: fixed

- **Found by:** a model, in a check of the promises.
- **Symptom:** an `APPEND` of 200 kB under a request id succeeded. After the record limit was lowered to 64 KiB, its repeat got `ERR too large`, which means not applied.
- **Cause:** the origin checked the size of a request before any node had searched the request log. A node whose map preceded a rise of the key limit did the same with a long key.
- **Fix:** for a request with an id, the origin checks only the highest possible limits. The owner applies the settings after its search, and logs the failure, so that a delayed first attempt cannot run afterwards. An `Update` whose read is too large asks for its first result too.
- **Rejected:** letting the origin ask only for the first results. Its refusal would not be final.
- **Checked and already right:** the work limit and the record's own limit apply after the search. The memory limit, a full log and a drain give retryable errors.
- **Cost:** such a refusal takes a commit. `max_request_bytes` remains a limit of each node's parser, which reads no id from a larger command.
- **Tests:** `TestRepeatReturnsFirstResultsUnderLowerLimits`, `TestRefusalForSizeIsFinalForItsRequestID`.

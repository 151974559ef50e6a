# K932: go-redis resends a pipeline that the node cannot end in time

State: open

- **Found by** a model, while it tested the fix of [K930](k930-healthy-pipeline-of-unnamed-go-redis.md).
- **Symptom.** go-redis at its defaults times out, and resends the pipeline. The same node refuses the first 2^20 writes, but another node applies them again.
  On four busy cores, 400,000 increments were answered in time, and 1,500,000 were not. A slow link lowers that size.
  By the code, two more cases do it: a pipeline with a write and a wait that it asks to be longer than `ReadTimeout`, and a client that is suspended for 0.3 s between two writes of a pipeline, exactly after a command, while the node stops.
- **Cause.** The node applies the start of a pipeline before it knows the rest. go-redis reads no reply until it has written everything, and retries after every network error, so no reply or close can stop it.
- **What would close it.** Running no command until the input has ended, which needs unbounded memory and delays every large pipeline, since the protocol does not mark that end. Or sharing the abandoned writes between nodes.
- **What avoids it.** Shorter pipelines, `ROAM.ONCE`, `MaxRetries: -1`, or higher timeouts that are declared.
- **Test.** `TestGoRedisAppliesPipelineOnceThatOutlastsItsWriteTimeout` is an expected failure.

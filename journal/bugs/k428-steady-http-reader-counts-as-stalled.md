# K428: a slow but steady HTTP reader counted as stalled

State: fixed

- **Found by:** a model that read the code, as a tester.
- **Symptom:** a client read 256 KiB of a reply, and the server saw no progress, although the limit is 16 KiB a second. No release has this regression of the fix of K89.
- **Cause:** progress is a finished write, and Linux wakes a writer only when a third of a send buffer of megabytes is free.
- **Fix:** `TCP_NOTSENT_LOWAT`, as on the Redis port.
- **Limit:** the client's kernel still opens its window in steps, of 64 KiB or more on loopback.
- **Test:** `TestReplyProgressesInSmallStepsWithItsReader`.

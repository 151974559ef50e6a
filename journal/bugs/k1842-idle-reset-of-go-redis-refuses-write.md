# K1842: the reset of an idle go-redis connection makes an identical write fail

State: open

- **Found by** a model, in the code that caused [K1841](k1841-reset-after-reply-refuses-write.md). v0.5.0 does not have it.
- **Symptom.** A proxy resets an idle connection of go-redis or of an unnamed client. Within 10 s, one write that is identical to the connection's last gets `UNKNOWN`, and does not run. A job whose period exceeds the proxy's timeout by less than 10 s fails each time.
- **Cause.** A go-redis that was paused beyond its `ReadTimeout` sends the same reset, and then resends ([K1760](k1760-stall-repeats-write-on-same-node.md)).
- **Not fixed.** A limit on the idle time would apply a write twice after a longer pause. The hook and `ROAM.ONCE` are exempt.
- **Test.** `TestResetOfIdleGoRedisConnectionRefusesNoWrite` is the expected failure.

# K820: the grace period of a session depends on which node owns its record

State: fixed

**Found by** a model, in a review of the manual, which told operators to use one `grace_period` everywhere.

**Cause.** A token without `GRACE` stored no period, so each owner applied its own setting. With 4.5 s on the other nodes, a session of a node with 45 s ended while that node still kept its handle.

**Fix.** The acquire stores its node's period with the token, which takes 9 bytes if it has no other option. Only the token's process can raise its limit, and reports wait for that limit.
A setting of the cluster would also do, but would remove `grace_period` and `Config.GracePeriod` from programs that work.

**Tests.** `TestGracePeriodOfAcquirerAppliesAtEveryOwner`, `TestReportAwaitsProcessForLimitOfItsToken`.

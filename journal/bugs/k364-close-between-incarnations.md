# K364: a client that gave up on a paused node lost the fenced holder's event

State: fixed

**Found** by a model, as a tester of the fix of K280.

**Cause.** Between two incarnations, the core turned the withdrawal of an unsent token into a plain detachment.

**Fix** (H23). The process queues the same withdrawal with or without a membership. A node that has left permanently cannot send it, as after a crash.

**Tests.** `TestWithdrawalOutsideMembershipReachesRecord`, `TestUndeliveredTokenIsWithdrawnBetweenIncarnations`.

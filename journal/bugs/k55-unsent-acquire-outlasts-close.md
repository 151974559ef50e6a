# K55: an acquire whose reply was never sent outlasted the close

**Found by** a model, as a tester.

**Symptom.** The holder was fenced by a token that no client had. No event and no idle timeout followed.

**Cause.** Replies are in order, so a finished acquire can wait behind a slower command. A close cancelled only the acquires in progress.

**Fix.** A token counts as delivered only once the kernel has its reply. If the client has gone before, or the reply is still in the socket's backlog at the end, the node withdraws the token (H23).
The previous holder may already know that it was replaced, so the replacement is final, and that holder's event follows its grace period. A plain detachment would lose that event if the acquire has no `ONLOSS`.
Before format 5, or once the token is confirmed (H21), it is only detached, and its own event follows. No server can tell whether a reply that its kernel has taken was read.

**Cost.** One more `poll` for each acquire.

**Tests.** `TestAcquireWithUnsentReplyIsWithdrawn`, `TestAcquireWithSentReplyOutlastsConnection`.

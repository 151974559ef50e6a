# K281: a connection that closed behind a waiting command and 1 MB of commands still ran

State: fixed

**Found** by a model, as a tester of the fix of K56. The connection kept its `AUTORELEASE` handle until the wait ended, and then overwrote a later write.

**Cause.** As in K7, the close waited in the client's kernel, behind the node's full receive buffer. The node read ahead only while acquires were in progress.

**Fix** (H23). It also reads ahead once no call has completed for 100 ms.

**Limit.** TCP delivers a close only after the input before it, and memory is bounded. So a close stays hidden behind more than 12 MiB of commands, or while clients use over a quarter of their memory ([K391](k391-delayed-close-runs-abandoned-command.md)).

**Cost.** A stalled connection can hold 12 MiB more, within that quarter.

**Test.** `TestCloseBehindWaitingCommandAndFullReceiveBufferEndsConnection`.

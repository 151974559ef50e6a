# K18: `PUSH` and `QUEUE` lose notices in a reconnect

State: fixed

**Found** by models that reviewed the project. If the connection broke while a notice was on its way, no later call returned it.

**Cause.** Neither option has a cursor or an acknowledgement, so a notice was removed when it was written.

**First fix, for `QUEUE`, since deleted.** A reply of `ROAM.LOST` stays until its connection sends another command. Otherwise the next call repeats it, after that connection's end or 1 s, which covers a half-open one.
It is repeated once, and up to 16 more times after resets. The cost is duplicates: a client that connects for each call gets each notice twice. A node keeps up to 1,024 such replies.

**Why neither could be made safe.**

- `QUEUE`: a client that reads a reply and closes, and a proxy that drops the reply and closes, send the node the same packets. With unlimited repeats the first would get the same notices for ever, and never block.
  With any limit the second loses them. Likewise, a command that crosses a lost reply looks like a confirmation.
- `PUSH`: the acquire names only its connection, so no later connection can be known as the same client's. Pushing to all would send each client the keys and tokens of the others.
  The client does see its connection break, and its next use of the token is fenced.

**Fix.** `PUSH`, `QUEUE` and `ROAM.LOST` are refused, with an error that names `LEASE` and `ROAM.NOTICES`, which have a cursor. That deletes about 290 lines of the server.

**Cost.** A client that used them must take a client lease, and keep reading its notices.

**Tests.** `TestNoticesWithoutCursorAreRefused`, and `TestLossNoticeOutlastsReconnect` for the replacement.

# K94: clients without a password could hold every connection

**Found by** a model, as a tester.

**Symptom.** `RESET` every 3 s kept a connection open for ever. So did unread replies, which also took 300 MiB.

**Cause.** The limit was a read deadline, which `RESET` set again, and which a blocked write never reached.

**Fix.** One timer closes the connection, and only authentication stops it. Until then a client may leave 16 KiB of replies unread.

**Cost.** None.

**Tests.** `TestResetAndUnreadRepliesDoNotExtendAuthenticationTimeout`.

# K562: on coordinators without an HTTP port, the format waited for a removed node

State: fixed

**Found** by a model, as a tester of the fix of [K375](k375-format-awaits-removed-node.md). After `roamkv remove` of the last old node and a change of leader, the format stayed at 4, and the status showed no problem.

**Cause.** Only the HTTP server handled the message that announces a removal.

**Fix.** The node itself handles it (M12).

**Elsewhere.** The HTTP server has one other query topic, the status history, whose absences are [K561](k561-format-rises-without-http-port.md). Its other calls into the protocol run an operator's command on the node that received it.

**Cost.** None. As before, a member that misses the message waits until `remove` is repeated.

**Test.** `TestNodeWithoutHTTPPortRecordsRemoval`.

# K63: a replaced MQTT connection stayed open and kept publishing

State: fixed

**Found by** a model, as a tester, with a client that had stopped reading.

**Cause.** `OnChange` blocked in a write to the socket, and `OnLost` waits for `OnChange`. A PUBLISH never used the handle, so nothing fenced it. docs/go.md recommended the same pair of callbacks.

**Fix.** `OnChange` only wakes a sender, and writes are buffered. Each PUBLISH first reads through the handle, which also covers a broker that learns of the takeover late. The gateway sets a write deadline when its session is lost.

**Cost.** One confirmed read for each PUBLISH, and one more goroutine for each client.

**Tests.** `TestTakeoverClosesConnectionWhoseWriteBlocks`.

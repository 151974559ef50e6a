# K7: acquires that were abandoned at a paused node fenced their retries

**Found by** a model, by review, and shown by another as a tester.

**Symptom.** Of 3,000 pipelined acquires, 256 to 512 ran after the pause and fenced the handles of their retries.

**Cause.** The close waited in the client's kernel, behind the node's full receive buffer.

**Fix.** The node reads ahead, so that the close can arrive: before the first acquire after a pause ([K470](k470-read-ahead-stalls-steady-connection.md) has the bound), and whenever acquires are stalled. It reads at most 12 MiB, and only while less than a quarter of the clients' memory is used.
Refusing all acquires after a pause was rejected, because it fails live clients too.
A close that the network or a proxy delays looks exactly like a client that still waits, so that case needs `GENERATION` or `IFTOKEN`, as before.

**Cost.** After a pause, a connection with 16 KiB of unread input starts its acquires at least 50 ms later.

**Tests.** `TestCloseBehindFullReceiveBufferStopsAcquiresAfterPause`, `TestCloseBehindFullReceiveBufferCancelsAcquiresInProgress`.

# K1534: a large receive buffer hid the age of an acquire

State: fixed

- **Found by** a model that checked the code's assumptions about Linux.
- **Symptom.** An acquire waited behind 26 MiB in a paused node, counted as fresh, and fenced its client's retry.
- **Cause.** Input counted as younger than what had arrived 12 MiB before it. Since Linux 6.16, a receive buffer alone can hold 32 MiB.
- **Fix** (H23). Each checkpoint asks the kernel how much the buffer holds, and adds that to the 12 MiB, which now cover only the sender.
- **Cost.** One system call for each connection, and for each 12 MiB.
- **Test.** `TestInputInReceiveBufferIsOlderThanCheckpoint`.
  The first reproduction needs the kernel to grow the buffer to 26 MiB, which it rarely did on a loaded machine. It did once with a round trip of 40 ms instead of 20 ms, and that acquire got `TRYAGAIN`.

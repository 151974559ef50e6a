# K257: a node whose clock was behind its certificate was not restarted

State: fixed

**Found** by a model, by review. `roamkv serve` exited with 2, the code of a wrong configuration, after which the systemd unit does not restart it. A host that boots with a reset clock therefore stayed down after its time daemon had set it.

**Fix.** A certificate that is not yet valid gives exit code 1, and the message names the clock. It has no cost.

**Test.** `TestClockBehindCertificateIsNoUsageError`.

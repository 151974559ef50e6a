# K363. examples/mqtt published the wills of clients that sent DISCONNECT during a pause

State: fixed

**Found by** a model, as a tester: 176 and 286 of 300 wills, after a pause of 5 s across the keep-alive deadline.

**Cause.** The deadline passed during the pause, and Go then fails a read although the packet has arrived.

**Fix.** After the deadline, a read still returns what the socket holds, up to 8 MiB. That also covers a PINGREQ, and the last second of a closing connection.

**Cost.** None.

**Test.** `TestReadReturnsPacketThatArrivedBeforeDeadlinePassed`.

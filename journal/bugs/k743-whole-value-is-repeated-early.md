# K743. The whole value that answers a refused patch could be repeated at once

State: fixed

**Found by** a model, in simulator seed 900001878, which broke B4. An owner answered `BaseMissing` with the whole value, and sent the same frame 10 ms later. That cost one copy, and no answer was wrong.

**Cause.** The whole value did not count as a transmission, so a marker from before it showed the write as lost.

**Fix.** It restarts the write's timeout for that replica, as a hedge does.

**Cost.** If the whole value is lost, the retransmission counts from it and not from the patch.

**Test.** `TestWholeValueRestartsRetransmissionTimeout`.

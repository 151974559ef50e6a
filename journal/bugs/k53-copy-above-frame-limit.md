# K53: a copy above the frame limit blocked its record

**Found by** a model, as a tester.

**Symptom.** With a record limit of 4 MiB, acknowledged writes made a copy of 17 MB. After its next move no node could read or delete the record, and the status was `healthy`.

**Cause.** The value, the request log and the stored results of batches each have a limit, but their sum exceeded the 16 MiB of a frame. `Transport.Send` dropped the frame, and the sender repeated it for ever.

**Fix.** The frame limit is 256 MiB. A frame's length has 4 bytes and the parser allocates only for bytes received, so fragments would have added nothing. A copy has at most about 20 MiB, and a page two copies.
A budget for whole copies was rejected: it would not free the records that are already stored, nor cover other messages.
A release before format 5 closes the connection after a frame above 16 MiB, so such a frame is still dropped for that peer. That is now a critical problem in the status. A drop at a full queue, also of a node's frames to itself, is counted and logged.

**Cost.** None measured. Such a record cannot move to a node of an older release.

**Tests.** `TestLargestCopiesCanBeScannedAndMoved`, `TestFramesOfEverySizeArriveInOrder`, `TestFrameAboveLimitOfOlderReleaseIsReportedAndKeepsConnection`, `TestOversizedFrameIsCriticalProblem`.

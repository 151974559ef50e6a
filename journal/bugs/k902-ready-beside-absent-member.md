# K902: a node with an old disk was ready before it had caught up

State: fixed

- **Found by** a model, in a review, and reproduced in the simulator with a slow copy. One voter is down. A second restarts on an undetectably old disk and becomes ready, and then the third does. The two disks form a read quorum, and the writes since both copies are lost.
- **Cause.** Beside an absent member, a node with its sync mark was ready before the copy had finished (R21).
- **Fix.** Such a node copies its partitions at once, although the leader defers the copy, and is ready when its own copy is durable. It fetches only the differences, and service does not wait for it. `TestOldDisksInTurnBesideAbsentVoterLoseNoWrite`.
- **Rejected.** The first fix only narrowed the manual, which left the loss. Waiting for the whole copy would keep clients from every voter for the substitute's full copy after a power cut that leaves one node down.
  Waiting only while a continuous member runs would leave the same loss after a power cut.

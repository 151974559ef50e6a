# K902: the manual allowed a second old disk before the first had caught up

State: fixed

- **Found by** a model, in a review, and reproduced in the simulator with a slow copy. One voter is down. A second restarts on an undetectably old disk and becomes ready, and then the third does. The two disks form a read quorum, and the writes since both copies are lost.
- **Cause.** The manual allowed the next bad disk once the node was ready. But beside an absent member, a node with its sync mark is ready before the copy has finished (R21).
- **Fix.** Only the manual changed: while another node is down, the next disk may fail once the status is healthy.
- **Rejected.** Waiting for the copy would keep clients from every voter for a full copy after a power cut that leaves one node down. An empty or detectably old disk does wait.

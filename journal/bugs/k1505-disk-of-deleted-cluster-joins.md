# K1505: a deleted cluster's disk joined its successor, and reverted acknowledged writes

State: fixed

- **Found by** a model, as a tester, on unchanged processes.
- **Symptom.** A cluster was created again with the same credentials while one node was down. That node joined with its old disk, the status was `healthy`, and up to 255 of 300 keys later had the deleted cluster's value.
- **Cause.** The data directory and the handshake compared only the cluster id of the credentials. Both clusters begin at term 1, so the old copies could have higher versions.
- **Fix.** M32: each directory stores its creation, and the handshake refuses any other. That covers every kind of frame, and needs no new format, since both the handshake and `identity.json` are JSON that earlier releases read leniently.
- **Rejected.** A field in the registry: a node without a map sends the oldest format, and data frames and changes of the map would still have crossed. The simulator has no handshake, so it does not run this rule.
- **Cost.** A node on which `init` was repeated used to join the existing cluster. It is now refused until its directory is empty, because nothing tells it from a successor's first node. Empty nodes no longer connect to each other.
- **Limit.** If v0.5.0 or an earlier release has created both clusters, a disk that never joined under a later release is still accepted: it has no id.
- **Tests.** `TestDiskOfDeletedClusterIsRefused`, `TestClusterDoesNotFormWithCoordinatorOfDeletedCluster`, `TestOnlyNodesOfOneCreationConnect`.

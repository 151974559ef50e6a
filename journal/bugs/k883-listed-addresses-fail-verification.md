# K883: the addresses of `ROAM.NODES` failed TLS verification

State: fixed

**Found** by a model, from another project's bug report. The Kubernetes manifest advertises each pod's IP address, and the documented certificate had only DNS names. A client that followed "Failing over" got `IP address mismatch` for every node.

**Cause.** The node published the host that it advertises to its peers, without a look at the clients' certificate.

**Fix.** If the certificate lacks that host, the node publishes a name from it that resolves to the same address and no other, and otherwise logs a warning. The status page's links follow the same rule.
That lookup alone would not do for Kubernetes, where a pod's record can lag its start by the time that DNS caches it. So the manifest sets `advertise_client_host`, and the documented certificate has a wildcard for the pods.
The wildcard includes the namespace, because OpenSSL refuses one that has only one further label.

Advertising the pod's name to the peers too was rejected: a stale record would then delay every rejoin.

**Tests.** `TestListedAddressIsInCertificate`, `TestManifestsCreateRestartAndRollCluster`.

# K477. An import failed for a TLS cluster with host names and an empty primary

State: fixed

**Found by** a model, as a tester: its certificate was not valid for the IP address. The fix of K378 caused it.

**Cause.** `CLUSTER NODES` gives the IP address first, whatever the cluster prefers.

**Fix.** The import uses that server's host name if `CLUSTER SLOTS` gives host names.

**Cost.** None.

**Test.** `TestPrimaryWithoutSlotsIsAddressedLikeOthers`.

# K753: a drain request that came too late to decommission the node succeeded

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** `drain --force` reached a node just as it left after SIGTERM. It exited with 0, but the cluster still expected the node and its zone back (3 of 3 runs, with the coordinators paused for 0.5 s).
  Without `--force`, the error blamed a missing leader and advised `--force`.
- **Cause:** the request joined the running drain and returned its result, although the leader had removed the member before it learned of the decommission.
- **Fix:** a request that joins a drain fails with an unknown outcome, unless the node's last membership was decommissioning. A draining node without a lease says that it may have just left.
- **Cost:** none.
- **Test:** `TestDrainRequestAfterDepartureSucceedsOnlyIfNodeWasDecommissioned`.

# K105: a drained node with a failed disk exited with 1

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** the status advises a drain for a failed disk. The drain succeeded, but the process exited with 1, so the systemd unit would restart it.
- **Cause:** `daemon.Run` returned the error of `Node.Close`, which repeats that of the disk.
- **Fix:** after a complete drain, that error is only logged. After any other stop it is still a failure, since the cluster may need the disk.
- **Cost:** none.
- **Test:** `TestDrainedNodeWithFailedDiskExitsSuccessfully`.

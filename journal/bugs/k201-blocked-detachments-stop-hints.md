# K201: detachments of a blocked partition stop all hints

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** after 1,800 sessions had closed in a blocked partition, no will of the available partitions came.
- **Cause:** a failed detachment was queued again for ever, and the queue precedes the hints in their window.
- **Fix:** detachments that have failed, or whose partition has an outage, run outside the window, one at a time for each partition (H18). Such a partition gets no hints either.
- **Rejected:** holding them back entirely. An owner with a log can still commit them.
- **Cost:** after an outage they first wait for the call in progress, for up to its timeout.
- **Test:** `TestFailedDetachmentsLeaveWindowToHints`, `TestUnavailablePartitionUsesNoHintSlot`.

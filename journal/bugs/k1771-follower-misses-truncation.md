# K1771: a followed backup misses the truncation of its newest file

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** Under writes it ran on, exited with 0 and restarted, although no later change could be restored until the next full backup.
- **Cause.** The next block was written at the former offset. That left a hole and restored the size, which is all that the follower checks.
- **Fix.** Its files are opened for appending, so they stay too short. A new full backup is compared with the count of its bytes before it replaces an older one.
- **Cost.** None.
- **Tests.** `TestRunningFollowerNoticesTruncationDespiteLaterWrites`.

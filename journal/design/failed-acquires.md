# A failed acquire withdraws its token

[Final acquires](final-acquires.md) have replaced this design.

## Problem

An acquire can time out after its write was sent. It reported "not applied", but its token committed, with its options:

- Its own will was published, for a token that no client had. Of 30,000 concurrent acquires with 200 ms timeouts on one node, 25,277 failed and 173 of those published a will, without any fault.
- The real holder's will was never published, and `IFTOKEN` with its token was fenced.

## Options

These were compared by reasoning only.

| Option | Result |
|---|---|
| Only report an unknown outcome | The error is true, and the wills are still wrong |
| Let a sent acquire outlast its deadline | No bound on the call in an outage |
| Confirm each token in a second write | Also covers a crash of the acquirer, but doubles the commits of a takeover. The reply can still be lost after the confirmation |
| Keep only the previous will in the new token | The connected device is still fenced, and cannot continue |
| **Store the replaced token in the same write, and restore it on failure** | Chosen, with the unknown outcome. A successful acquire needs no further write or message |

The first write of the handle removes the replaced token. Until then the copy has about 20 more bytes, and the previous will.

Only the acquirer's process knows whether its caller got the token. The hard part is that `FENCED` must stay final, so an owner that cannot know has three choices:

| Choice | Why not always |
|---|---|
| Refuse, and restore later anyway | A token that a client saw end would work again |
| Wait for the process | After its crash, each stale `IFTOKEN` would wait for a grace period |
| Refuse, and never restore | The old handle's own resume would fence it after any outage of over 10 s |

So it waits for a present process, and a client's acquire overrules an absent one (H22). An acquire whose changes committed is final too: the old handle must not write after them.

An acquire whose change failed used to end the holder's token and publish its will at once. That was needed while a transfer ended the handle. It now changes nothing.

## What failed

- One replaced token is not enough. Two acquires can fail in a row, and be withdrawn in either order.
- The simulator found, once each in 20,000 schedules: a refusal that named the token but was treated as final because its generation was also too low; and an expiry between an acquire and its withdrawal, whose event was lost.

- Eight are not enough either, if the oldest is dropped: that is the real holder's. A ninth acquire now waits.
- A Redis client's own timeout did not end its command. The end of its input now does. TCP cannot tell that from a half-close, so such a client gets a retryable error for an acquire.
- That end was seen only by reading up to it. A paused node woke to a pipeline of 1,200 abandoned acquires, and fenced the handles of their retries in two of two runs
  (`TestAcquiresThatWaitedInPausedNodeFenceNoRetry`). It now polls for `POLLRDHUP`, which ignores unread input, at one system call for each acquire.
  That fails once the pipeline exceeds the receive buffer, because the close then waits at the client. Of 3,000 such acquires, 256 fenced their retries, against 1,533 on d015576 (one run each).
  Refusing unconditional acquires just after a pause would narrow this, but not cover a delay in the network. It was not built.
- A resume first overruled an absent process too. But an expulsion fails the acquires in flight (H8), so a pause of half a second fenced the previous holder if that used its handle meanwhile.
  A resume now waits for the first 5 s of the absence. The cost: if a takeover succeeded, and its node crashed before both its report and its first write, the old handle ends up to 10 s later.
  Waiting for the whole grace period was tried first. In 2 of 4,000 schedules, a handle was then still unverified long after all faults had ended.
  `TestRaceReporterCrashesAfterItsCommit` therefore writes once before the crash, and `TestRaceResumeMeetsProvisionalTokenOfAbsentProcess` covers the other case.
- The process of a restored token got no report, so its idle handle missed notices until the sweep. The simulator found that as a report that was not repeated.
- The simulator accepted any failed acquire as the cause of a takeover, so it could not have found a fenced newer handle. It now excludes those that ended before the handle's acquire began.

## What cannot be undone

If the acquirer's process dies before it withdraws, nobody can tell whether its caller got the token. A confirming write only moves that window, so the token counts as a success.

Committed changes could be reverted with the token, but a scan or a local read may have seen them. Keeping them and restoring the old handle would break the atomicity of `AcquireAndApply`.

## An idle timeout that passes just before a withdrawal

One simulator seed in 192,400 (301905412 at 855f5bc) deleted a record under a valid token. A provisional token had been detached, so its idle timeout ran. The deadline passed, and before any owner applied it,
the acquire's process got the record and withdrew. The expiry then removed the contents, but did not end the restored token, which was attached.

Applying the expiry first would be consistent too, but would end a connected device's session. Nobody can have seen an expiry that no owner has committed, so a withdrawal now stops the timeout.

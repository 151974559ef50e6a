# An independent check of the promises

Resuming handles, conditional acquires, events, cluster time, request ids and back-pressure had been tested only by their authors.
This check used a client and a checker that share no code with the repository's tests.

## Method

- Clusters of 3 to 12 processes ran behind TCP proxies. Half were `roamkv serve`, and half embedded a node. A build overlay of
  `time.Now` gave each process its own wall clock.
- Each write incremented its own base-4 digit of a field. Every result therefore names the exact set of writes before it, which shows a lost,
  repeated or reordered write, or an applied refusal, without a search.
- Further checks covered token order, a cause for each `FENCED`, early and late expiry, lock exclusion, events and change notices.
  At the end, every key had to move.
- The faults overlapped: kills with a live, dead or late exit watcher; pauses; one-way and two-way cuts; delays; drains; empty, old and full disks;
  clock steps from 2 s to 40 days; and bursts of 40,000 writes.
- One run used the race detector, and one `memory` durability. Two lowered the member count for proxied writes from 96 to 3.

Sixteen runs, on successive commits, made 10.3 million calls during 398 fault episodes. None showed a lost write, a stale read, a second owner, an applied refusal
or a data race.

The checker rejected all eight builds that were broken on purpose, each after about 15 s of faults: an endless lease, deadlines by the wall clock,
an unconditional resume, a replaced token that writes, a release that keeps its token, a forgotten request id, an unknown outcome reported as not
applied, and a missing event.

There were also 22 scripted scenarios for clocks, damaged disks, request ids, limits, imports, the upgrade, I/O errors and duplicate processes.
Thirteen were run on the first release too, and twelve of those failed there.

## Findings

| Finding | Outcome |
|---|---|
| `Release` on a closed node returned nil, and `IfToken` then accepted the token. The fault suite's embedded node hid that result. | Fixed; `TestReleaseOnClosedNodeFailsAndLeavesToken` |
| One voter missed writes and all three crashed. A second lost its segments, and the third's active segment was truncated. The cluster recovered the old values without waiting. | Open. It takes two bad disks, and the truncation reads as a torn write. After a clean shutdown it is detected. Recording the log's end in the manifest every second would narrow the window, for one more sync |
| A conditional acquire ended the handle that it named, then lost to a concurrent takeover and returned `FENCED`. | The promise now says that a refusal disturbs no *later* holder |
| A write that is forwarded just after its node's clock steps has no creation time. If that attempt goes unanswered, the retry is below the record's floor, and the outcome is unknown. | Left: the answer is permitted |
| One second after a burst on another node, an isolated node was expelled only after 3.2 s. | Left: probably the extension in overload (M3) |

## Mistakes in the check

- The first scenario with two bad disks passed on the first release too, probably because the lagging voter had been expelled before the crash.
  Pausing that voter instead made the first release fail, and exposed the truncation.
- Four kinds of reported violation were the checker's errors. It expected a record to be gone at its holder loss event, although `Abandon` or the grace
  period can precede the idle timeout. It lost a change notice with a timed-out reply. It awaited `healthy` while a clock was still wrong.

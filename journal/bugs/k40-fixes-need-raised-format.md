# K40: fixes are off until a roll has raised the format

State: open

**Found** by models that reviewed the project.

**Cause.** Those fixes store or send what an earlier release would drop or misread, and any node may go back until the format is raised (M12).

**Made safe before format 5.**

| Bug | What an upgraded node now does | Cost or limit |
|---|---|---|
| K12, queue numbers | Returns cursors and refuses plain numbers without a token in format 4 | An old node still returns and accepts plain numbers. Format 3 has no cursors, so there every node does |
| K16, `memory` durability | Asks for syncs as an owner, and syncs unasked as a voter | Writes wait for the disks during the roll |
| K52, a failed read in an acquire under a request id | Runs the reads with their checks first, and logs the failure | Such an acquire runs its operations twice |
| K111, an idle timeout before a draft creates its record | Refuses that `Update` by key retryably | Also if a handle holds the record, where it would be right |
| K742, a refusal by key that an old owner does not log | Makes it retryable | The client gets `TRYAGAIN` until the owner is upgraded |

Already safe: K14 and K47 refuse what the old format cannot decide, and K291 stops an upgraded node in any format.

**What remains.**

| Formats | Bugs | Why |
|---|---|---|
| 3 and 4 | Any bug of a node that is not upgraded yet | Only stopping it would help, and a roll exists to avoid that |
| 3 and 4 | K55, K280, K360 and K364: the wrong event after an unsent acquire | The acquire has committed before its client leaves, so only refusing all Redis acquires would avoid it. An old owner cannot decode the withdrawal |
| 3 and 4 | K45 and K202: an old disk may go undetected. K255 and K256: time after a full restart. K65 and K66: a restore | The evidence is in the map or the membership log, which old nodes must read. The unsafe case is a later fault, so no request can be refused for it |
| 3 and 4 | K111: the commit resets a cursor from a draft that creates a queue. K43: the status omits a zone without members | The first is an error, and neither changes data |
| 3 and 4 | K116 and K117: repeated or late events. K28, K33, K34, K83, K85, K92, K215, K216, K220 and K680: delays | No wrong result |
| 3 and 4 | K376: `roll` waits until its timeout for a node that `roamkv drain` took away | An earlier release keeps no list of such nodes, and an orderly stop looks the same |
| 3 and 4 | K671, the rest of K600: `drain --force` on a node without a lease ignores the drains of old nodes, so too few nodes may remain | An earlier release shows only that it is not ready, as it does without a leader. Counting that as a drain would refuse `--force` when it is needed |
| 3 | A removal takes a queue's numbers back, even under a live token | A node of format 3 cannot decode a record that keeps the number. An expiry cannot be refused, and afterwards nothing shows that a queue existed |
| 3 | The fixes that the third release's changelog marks with format 4 | Their state is in the record's metadata, which any old owner rewrites without it |

**Tests.** `TestSequenceNumbersNeverRepeat`, `TestMemoryDurabilitySyncsBeforeFormat5`, `TestFailedViewAbortsAcquireWithIDInFormat4`, `TestDraftOfFormat4ReportsIdleTimeoutThatPrecedesContents`.
`TestQueueNumbersSurviveDeletionBeforeFormatIsRaised` is expected to fail.

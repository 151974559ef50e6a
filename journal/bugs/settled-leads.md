# Leads that were no bugs

Models tried these, and found the behaviour intended.

- **`INCRBYFLOAT` differs from Valkey.** 50,000 random pairs agreed with Valkey 9.1, also in `HINCRBYFLOAT`. Of 83 special pairs, only hexadecimal numbers and those beyond the range of a double differed, which the manual excludes.
- **`Drain` takes 5 s more than its period.** It waits for a moment without requests, for at most the node's timeout. With a period of 1 s it took 6.0 s beside eight writers that never paused, and 1.0 s if they paused for 20 ms. No successful write took over 300 ms, and none failed before the node had left.
- **`/v1/status` omits another node's drain delay.** It is one node's view, by its definition. `/v1/overview` shows the delay, and `safe-to-stop` and `drain` ask every member.
- **A slow member that has rejoined delays locates.** By the code, only those that find no handle, until their timeout, and only until that member has verified its handles. Without its answer, "no handle" could be wrong (K102).
- **K200's script still reports memory in use.** Those are idle records of available keys, which the script counts after 15 s although `idle_release` is a minute. Of about 20,000, 325 remained after 155 s, when the script passes, and their number was still falling. No acquire failed.
- **A node drops a spare's background copies after a step of its clock.** A step looks like a suspend, so the node must drop data frames until its next grant (M20). Each such write is already on a quorum, and the periodic repair (R9) completes the third copy, as after any lost frame.
- **Repeated short outages keep a request log full.** They do, if under 40 s apart. But each outage starts the promised 30 s of every id again, so a bounded log can only refuse new ids retryably. Old ids are still answered, writes without an id go on, and 40 s after the last outage there is room (`TestRepeatedOutagesFillRequestLogUntilWindowAfterLast`).
- **An overloaded restore loads records twice, and leaves some in memory.** The node repeats a lookup that is late. The duplicate can load its record again, or still be confirming it when the batch's records are evicted. Such a record then leaves like any idle one, within the memory limit. Four starved runs had 44 to 270 repeats, 0 to 42 second loads and 0 to 5 remaining records, and each counted 400 operations for its 400 records. `TestRestoreExceedingTheMemoryLimit` allows one record for each repeat.
- **The limits of K361, K365, K411 and K451 break a promise.** By the manual, they do not. K361's can add a departure of the last lease, and omits none. K365's and K451's concern writes without a reply, which may apply, and twice if resent without an id; a close that the node cannot see is K391. K411's needs three invalid copies with valid checksums, and the guarantees assume one bad disk.
- **Paths alternate between a relay and a lossy link, also because only a relay's first hop is checked for loss.** They do, if every path loses packets, and that costs only lines in the log. With six processes, 15% loss between two zones and the third one crashed, four nodes logged about 18 switches a second. They acknowledged 588 to 624 writes in each 6 s, against 563 to 680 at 54dce99, which ignores loss. With three nodes and 20% on both the direct link and the second hop, it was 591 to 720 against 678 to 847. In those single runs no write failed, and no running node was expelled.
- **Nodes report `unavailable` at 30% loss with a frozen relay.** That is true: the only remaining link between two zones then delivers too late for a lease, so leaders change and members are expelled, while some writes still commit. 54dce99 reported it as well. Within 4 s of the repair, writes were back at their full rate.
- **The limit of K341 breaks a promise.** It slows reads but blocks none, and the manual states it. With two of six nodes down and 300 connections blocked, a pipeline of 1,000 reads of available keys took 0.8 to 1.0 s in place of 0.04 s, and every reply was right.
- **A long `TestPromises` with 24 nodes reported 21 handles that ended without a notice.** The test named a process by its node and its pid. The history shows that the kernel gave one node the same pid twice, five minutes apart, so the test asked the second process for the handles of the first. Each process now has a unique id.
- **A partition fell to one zone in the simulator (seed 940053388 at f072940c).** The cluster had two zones, and both members of that one were being drained permanently, so it no longer counted (R19). The check now allows that.
- **The simulator missed an expiry event (seed 930004468 at 77f3f644).** The event was there, under the token of a later acquire that had asked for it too and was withdrawn before the next commit. The check now accepts that.
- **Refused trims by key fill a record's request log permanently.** They fill half of it, for as long as their token could be accepted, because a forgotten refusal would let a delayed first attempt apply (O15). After 83,875 refusals, further trims by key and repeats on other nodes still got `TRYAGAIN` 75 s later, which is true and safe. The handle's own writes with ids applied throughout. The log has room again after the token's end and a write (`TestRefusalsFillHalfOfLogUntilTheirTokenEnds`). The manual now states the limit.
- **A short pause makes go-redis apply a write twice.** It does, if the pause includes the client's deadline: with a pause of 2 s that began 3.3 s into a stalled pipeline, all 15 kinds of pipeline incremented twice, and none did if it began after 1 s. The first attempt had applied before the pause, and a paused node cannot reply, so no change of the node prevents it. The guarantees let a resend without a request id apply twice. The manual had excepted only "a long pause", and now names this case.
- **Refusals that are retryable in place of final break the promises about request ids.** They do not. Those say that repeats apply once with one result, and that no attempt applies once a repeat is fenced. A retryable error is neither a result nor a fence, and the promises let a full log refuse new ids so. With no room for refusals, an applied id still returned its result on both nodes, a fenced one stayed fenced, and one that got the retryable error applied once (`TestLimitOfRefusalsOutlastsMove`, `TestRefusalsFillHalfOfLogUntilTheirTokenEnds`). 54dce99 has the same limit, and passes the latter test. That applied ids counted towards it was [K703](k703-busy-record-delays-fenced.md).
- **A postponed acquire drops the messages that were deferred for the attempt that it cancels.** There are none. A message is deferred only while the node lacks the record, and that attempt began after the record had arrived. A third node's acquire or read, sent at each step of the load, completed without a retransmission (`TestCancelledAttemptDelaysNoOtherNode`). The other half of that lead was [K741](k741-cancelled-attempts-shorten-wait.md).
- **A drain that outlasts `drain_timeout` reports success, or leaves a wrong status.** It does not. With 200 MB and a timeout of 300 ms, `roamkv drain` exited with 5, the status listed the node as not running and advised `roamkv remove`, and all values were intact. The process exits with 0, since no acknowledged write depends on a drain.
- **`serve --check` accepts a `drain_timeout` that is too short for a drain with handles.** It does, if the timeout exceeds the period by less than leaving takes, which depends on the data and the network. With a period of 5 s, a drain finished within 5.05 s and timed out at 5.001 s. The node then stops regardless, as documented, and the command and the status report that as above.
- **A cluster of c68ee08 cannot roll to later commits, and its coordinators' snapshots do not open in them.** That is so, because the fix of K680 added a field to format 5. That format was unreleased and still changing; the formats of all three releases are unaffected.
- **The simulator missed a loss event (seed 95011304 at 4be26323).** Its grace period had not ended. The check took a new voter that had yet to copy the partition for one that had purged the record, and stopped waiting. It now asks only voters that have copied.
- **Partitions waited for ever after two bad disks in the simulator (seeds 92001874, 92004142 and 92004378 at a35c33fb).** The leader had opened a set of two whose members were already dead, and both returned with bad disks. Since e0e5c2c5 it opens none with a silent member (R20).
- **A partition waited after two bad disks in the simulator (seed 97023178 at 991aee72).** Three of five nodes had stopped, and a set of the other two was about to commit when both got empty disks. That set needs a declaration (R8). The fault now skips a cluster with fewer than three running members.
- **A node with slow links to all but one peer became late in the simulator (seed 97017083 at 991aee72).** That peer had been idle and reported no round trip yet, so every observer found the node slow. The experiment now starts its traffic two leases earlier.
- **The simulator missed an inherited expiry event (seed 98003866 at f4bc7d93).** The token's own event had been delivered and acknowledged between two commits that the check saw. The check now accepts that, as it does a stored one.
- **A learner recovered from one of three Raft voters in the simulator (seed 2120 at e5a86796).** That voter ran Raft, and the third was suspended (M18). A suspended voter returns only with the reports of both others, so the running one was in every majority since the fence, and had every earlier entry. The check excused the suspended voter's absence, but still counted it toward a majority. It no longer does, among three voters (`TestRecoveryRuleExcludesOnlySuspendedVoter`, `TestLearnerRecoversFromOneRunningVoterDuringSuspension`).
- **A read got "too many requests are pending" without faults in the simulator (seed 2972 at e5a86796).** The final phase submitted 16 reads at once to one node whose limit of 32 KiB holds 14 (B15), and used its three attempts in 20 ms, during the first load. That refusal no longer counts as a failure while the phase's own requests exceed the limit. Every record must still be visited within the same timeout (`TestVerificationRetriesRefusalsOfItsOwnExcess`, `TestVerificationRejectsRefusalsBelowItsOwnLimit`).

# K1555: an owner on a narrow link completes nothing, and is expelled in a loop

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** An embedded node with 100,000 handles writes 1,000 times a second over a link with an eighth of the bandwidth that this needs. At most 0.1% of the writes succeed, with the link full, and the node is expelled two or three times a minute.
- **Causes,** traced by counting the node's bytes for each kind of message:
  1. Each end of a congestion (B5) released a whole window, which is 7 s of that link, and slots expired while their writes were still queued.
  2. The full link made the lease lapse. Writes that then awaited a confirmation (H8) held no slot, so 2,600 to 4,000 of them started with one answer.
  3. After each rejoin, the reclaims queued 5 s of keys at once, gave up after 2 s, and left every handle to a resume.
  4. After a rejoin, the baseline of the round trips was measured behind the queue. Padded pings then seemed prompt, and took half of the link in the simulator.
  5. The same limit of 1 s applied again at once.
- **Fix.** B22 bounds a slow node's windows by their completions. A write holds its slot through its confirmation. A slow node's reclaims have a window, and no overall timeout. After a demotion, padded pings are spaced by their last delay. A member that has rejoined slow has a limit of 3 s, and its further expulsions back off.
- **Result.** The same case completes 13% of its writes with 12% of the bandwidth, and has no expulsion. A shorter run, which includes more of the first burst, had 8%. The goodput beside a node with 4% of a core was unchanged with an earlier version of B22: 8,030 to 8,229 operations/s before, and 8,028 to 8,127 after.
- **Cost.** A takeover from an owner that has rejoined slow may take 3 s for each round trip. One whose round trips stay above 1 s for another reason than its queue has only a few calls in flight, unless they complete in bursts. A link that narrows under load still needs some seconds for what was sent before the congestion showed, and can cause one expulsion.
- **Rejected.**
  - A lower floor in `narrowLimit` settles at the geometric mean of the window and the link, which was 0.7 s here and grows as the link narrows.
  - Halving a window while its latency is high would close that of a node under a CPU quota, whose latency no window changes.
  - A back-off after repeated pauses: a rejoin does not cause the next pause, so its devices would only lose up to 16 s each time.
- **Wrong guesses.** B22 alone changed nothing, because of cause 2. Its first version ended 10 s after the last congestion, which it prevents, so a whole window followed.
  It also applied to every slow node, on the guess that work completes in bursts after a fixed delay. Steady calls over a link of 300 ms do not, and timed out in a simulator seed. Measuring that delay in a nearly empty window failed too, because reports and pings filled the link meanwhile.
  Spacing all padded pings by their last delay made a demotion take 8 to 10 s while members changed.
- **Tests.** `TestOwnerOnNarrowLinkCompletesWhatItsLinkCarries`, `TestSlowOwnerIsNotExpelledInLoop`, `TestRepeatedExpulsionsOfSlowOwnerBackOff`, `TestSlowReclaimIsNotAbandoned`, `TestWindowOfSlowNodeFitsItsLink`, `TestDemotionAloneLimitsNoWindow`, `TestWritesThatAwaitConfirmationHoldSlots`.

# K400: a member that received nothing was never expelled

State: fixed

- **Found by:** a model, with 600 seeds of `TestRandomPairsOfLastingFaults`. Five showed it.
- **Symptom:** beside a broken link between two zones, a node that could not receive, or that had lost most links, stayed a member for as long as the fault lasted.
- **Cause:** its renewals went through the four other coordinators in turn, and only some of those reached the leader. Each that arrived followed a gap of half a lease, which counted as a pause and so excused the missing grant (M16).
  The gaps also kept the membership unsettled, so its resignation never counted (M8).
- **Fix:** pauses excuse a missing grant for only 1.5 s, until the member confirms a new one.
- **Cost:** none measured.
- **Test:** `TestMemberThatReceivesNothingIsExpelledAlthoughFewRenewalsArrive`.

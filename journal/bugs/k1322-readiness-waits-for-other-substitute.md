# K1322: a restarted voter waited for the substitute of a running member

State: fixed

- **Found by** a model that traced [a roll of 24 dense nodes](../measurements/dense-roll.md).
- **Symptom.** A restarted voter that had copied its differences was not ready until the substitute of another member, which was late or drained, had finished a full copy.
- **Cause.** Its own copy sufficed only beside an absent member (R21).
- **Fix.** It suffices whenever a member of the oldest set is absent or no longer a voter. The argument is the same: after its own durable copy, the node's disk has every write of the closed sets, so the next disk may be old (R8).
- **Cost.** A roll that waits only for readiness can begin the next drain during that full copy. That drain waits for it if the set needs the node as a source, and `safe-to-stop` refuses as before.
- **Test.** `simulator.TestOldDisksInTurnBesideReplacedVoterLoseNoWrite`.

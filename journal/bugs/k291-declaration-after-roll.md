# K291. Nodes that were cut off in the last minute of a roll kept acknowledging writes after a declaration

State: fixed

**Found by** a model that tried to break the fix of K44: 50 of 50 later writes were lost.

**Cause.** A node applied the timeout of M20 only once its own map had format 5, which one that is cut off never gets.

**Fix.** A node of this release applies it in every format, and polls the members that support it. A leader of this release always waits. Nodes of earlier releases still never stop, and the peak member count is stored only from format 5 (K40).

**Cost.** During a roll, upgraded nodes without a leader serve only if they are most members.

**Test.** `TestVotersCutOffInFormerFormatCommitNothingAfterDeclaration`.

# K622. A coordinator that missed a step back disabled the boot clocks' limit

State: fixed

**Found by** a model, as a tester. One of three coordinators was down during a `step-time` of -2 h. All then restarted with clocks 2 h ahead, without a reboot, and a record expired early.

**Cause.** The limit is the highest estimate, and that coordinator's boot clock continued the time from before the step. A missed slew had the same effect.

**Fix** (T6). The leader commits the sum of all slews and steps, and a coordinator stores the sum that its estimate includes. A restart subtracts what it has missed.
A missed correction forward is not added: it may repair a late start that the coordinator also missed, and the estimate would then be ahead.

**Cost.** One more number in each grant and commit of the time, in format 5.

**Tests.** `TestMissedStepDoesNotRaiseLimitOfBootClocks`, `TestMissedSlewDoesNotRaiseLimitOfBootClocks`, `TestStartFollowsEvidenceOfClocks`.

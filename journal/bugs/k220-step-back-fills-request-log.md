# K220: after a step back, a record never forgot a request id, and then refused all

State: fixed

**Found** by a model, as a tester. After `step-time` had gone back by a day, a session refused every id from its 4,057th write on.

**Cause.** Each new entry inherited the latest expiry of the log, which was a day ahead, and the oldest entry blocked all drops.

**Fix** (T8, format 5). An entry keeps its own expiry. One that is far in the future is retained like an id that ran before an outage.
Earlier formats do not drop it, since an older release may have given a recent id that expiry.

**Cost.** Dropping such an entry raises the record's floor into the future, which refuses timed ids (K1). So it stays until the log is half full, unless the floor is there already.

**Not changed.** A purge cutoff also stays in the future. It must not fall: it is all that remains of the purged floors, and a batch or a timed id from before the step would run again when time passes it a second time.

**Test.** `TestRequestLogEmptiesAfterStepBack`.

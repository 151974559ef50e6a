# K14: a plain request id applies twice if its repeat first arrives after 70 s

State: fixed

**Found** by a model, by review. In format 3, a timed id also counted as a plain one, with no error.

**First fix.** Format 3 stores no request floor. An owner of this release now refuses a timed id there that is over 30 s old and not in the log, with `request id expired`.
It does the same after the upgrade, until the record has a real floor. An owner that still runs the release of format 3 knows no timed ids.
`TestRequestIDThatFormat3MayHaveDroppedIsNotAppliedAgain`.

**Why plain ids could not be made safe.** A plain id is any text. Take a record that runs n different ids, with n far above what its bounded log can hold.
Its state has fewer values than there are sets of n ids, so two sets lead to the same state, and some id is in one of them only. A request with that id then reaches a node that has never seen it.
In one history it is a repeat and must not run; in the other it is new and must run. The request and every node's state are the same in both.
Refusing it in both would refuse new ids on every record that has ever forgotten one. Keeping all ids takes unbounded memory, and a longer window only moves the limit.
Keeping a quiet record's last ids for ever would cost memory on every record, and silently skip the write of a program that uses an id again after the documented window.

So the age has to be in the request, which is what a timed id is (O22). [request-ids-in-outages.md](../design/request-ids-in-outages.md) lists the other attempts.

**Fix.** Every interface refuses an id without a time, and names the form `once@UNIX_MILLISECONDS:UNIQUE_TEXT`. In Go the id is a type, and its zero value fails the write. An owner never runs such an id, unless a node of the previous release forwards it during a roll.
The table of failed ids in each process, of up to 50 MB, is deleted.

**Cost.** A client needs a clock within 10 s of cluster time. After `roamkv step-time` has set time back, no other kind of id remains to use meanwhile.

**Tests.** `TestPlainRequestIDIsRefused`, `TestZeroRequestIDAppliesNothing`, `TestPlainIDWithoutTimeNeverRuns`, and for a roll `TestForwardedPlainIDIsNotAppliedAgainAfterAnyWait`.

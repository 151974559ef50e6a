# K712: a node did not record a short pause that followed a longer one

State: fixed

**Found** by a model, as a tester. With pauses of 2 s and just under 0.5 s, 3 ms apart, 639 to 845 of 1,000 go-redis pipelines over TCP incremented twice (8 of 11 rounds). Now none does.

**Cause.** The node kept only the longest recent pause. Its window of 0.5 s expired just after the second pause, so later reads counted no pause at all.

**Fix.** The node also keeps the latest pause. That corrects the search for a hidden close too (H23).

**Cost.** None.

**Test.** `TestShortPauseIsReportedAfterWindowOfLongerOne`.

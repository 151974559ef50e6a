# K24: a crash beside a slow voter stalls their partitions

State: open

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** a voter crashes in the 1.6 s before a slow fellow voter is demoted, and its devices resume after 7 to 20 s. One slow member also delays all records of a crashed home.
- **Cause:** the slow survivor may have the only live copy of a write, so loads and the new voter's copy need it. A new home needs every member's report (O8).
- **Tried:** [six changes](slow-voter.md#what-failed) did not help.
- **Test:** `TestCrashBesideSlowVoterStallsNoRecordForLong`, an expected failure.

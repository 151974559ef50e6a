# K37: a drain causes timeouts on other nodes

State: open

- **Found by:** the benchmark, and a model as a tester.
- **Symptom:** a roll of 132 nodes had four timeouts of acquires. The [only full roll of 240](../measurements/fleet-faults.md#what-failed-in-the-roll), at 91cf2ba, left 187,344 operations unfinished.
- **Cause:** not traced for the timeouts. Three causes of the failed roll were changed, and it was not repeated.
- **Tried:** a roll of 240 on one machine saturated its cores, and was stopped. Two runs of `rolling-restart-short-24`, with 30,000 records at 3,000 operations/s on 4 cores, left no operation unfinished. Their ten drains had a p99 of at most 0.11 s on other nodes.
- **A full roll of 240** at c68ee08, ten nodes at a time, with 120,000 records and 5,000 operations/s on 32 otherwise idle cores, had no error, violation or unfinished operation in 2.4 million calls. That is a hundredth of the failed roll's load.
- **Test:** none, since it was not reproduced.

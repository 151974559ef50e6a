# K34: working nodes are expelled

State: open

- **Found by:** the simulator, which a model ran.
- **Symptom:** a minority is expelled when all data links break, as the test shows. A coordinator that loses its links to the others was expelled for 0.1 s (seed 301309107 at 855f5bc). Expulsions were also seen just after a cluster formed, and in a CPU overload.
- **Cause:** members that have tested all their links seem worse off than the others (M8). The coordinator's next renewal left too long after it had found a relay (M15).
- **Tried:** no fix has been built. In scripted runs with 4 and 7 nodes, the coordinator was expelled in 58 of 80 at a latency of up to 30 ms, and in none of 160 at up to 15 ms. A renewal at each switch of the path might close that.
- **Test:** `TestFailureOfAllDataLinksExpelsNobody`, an expected failure.

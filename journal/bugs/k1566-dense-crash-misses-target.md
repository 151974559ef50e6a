# K1566: a dense crash at peak misses its targets

State: open

- **Found by** models, in measurements of 581ae35d.
- **Symptom.** On 48 machines, 99% of the devices write again after 3.3 to 4.0 s (target: 3), and all after 7.3 to 12.5 s. The other records' p99 is 5.0 to 9.9 s, with over 200,000 errors. Six nodes on 32 idle cores, with skewed keys and deadlines of 5 s, gave the others a p99 of 9.9 to 17 s.
- **Cause.** The survivors complete 51,000 to 76,000 takeovers a second where 250,000 arrive, and other calls wait behind them. See [where the time goes](../measurements/where-the-time-goes.md).
- **Test.** None. It is a target of speed. The workloads `dense-fleet-crash` and `dense-6` show it.

# K426: `remove` gave up before a long lease had ended

State: fixed

- **Found by:** a model that read the code, as a tester.
- **Symptom:** by the code only. At 576 nodes a lease of 30 s grows to 90 s, and a removal can need over two leases. The endpoint waited 3 minutes.
- **Fix:** it waits 5 minutes, which exceeds the membership layer's three leases. The default `--timeout` of `remove` and `drain` is 6 minutes.
- **Test:** `TestRemovalOutlastsLongestLeases`.

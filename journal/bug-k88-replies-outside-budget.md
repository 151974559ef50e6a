# K88: transactions and `KEYS` build replies outside the budget

State: open

- **Found by:** a model, as a tester.
- **Symptom:** one transaction of 420 KB from a read-only client took 1.7 GiB. 60 concurrent `KEYS *` took 3 GiB, which the test does not cover.
- **Cause:** the reply of `EXEC` is written into one buffer without a check of the budget, and `scanKeys` charges nothing.
- **Tried:** no fix has been built.
- **Test:** `TestTransactionOfMultiGetsStaysWithinBudget`, an expected failure.

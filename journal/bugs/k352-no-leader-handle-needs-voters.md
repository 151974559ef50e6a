# K352: without a leader, a handle still stopped after 30 writes

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** with most coordinators and two voters down, every write of a 1 KB record after the thirtieth had an unknown outcome.
- **Cause:** the fix of K84 asked whether the map showed the failure, and without a leader no map does.
- **Fix:** an owner without a lease assumes that any voters may have failed (L2). It also checks each second for direct writes in flight, since no map announces the end of a lease.
- **Cost:** without a lease, a write beyond the entries' limit is logged as a whole value even if its voters run.
- **Test:** `TestHandleWithoutLeaseOutlastsFailureOfVoters`.

# K97: with a long lease, the guards trusted the map

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** with a lease of 10 s, `safe-to-stop` approved a stop beside a frozen node that the status already named. `remove` of a running node timed out, and blamed the coordinators.
- **Cause:** the guards asked no voter. The timeouts of a removal and of `step-time` did not grow with the lease.
- **Fix:** the guards count only the members that answer ([K95](k95-drain-delay-is-invisible.md)). Both timeouts cover the leases that their operations wait for.
- **Cost:** a frozen member delays a guard by about 3 s.
- **Test:** `TestGuardsCountSilentMemberWithLongLease`, `TestStopIsUnsafeBesideSilentMemberWithLongLease`, `TestRemovalOutlastsLongLease`.

# K420: with memory durability, a restore could succeed without some records

State: fixed

- **Found by:** a model that read the code, as a tester.
- **Symptom:** shown in the replication harness: a restore's write committed with no sync. A crash of all nodes loses such writes, and the command, which retries, then exits with 0.
- **Cause:** `needsSync` did not know about restores.
- **Fix:** voters sync before they acknowledge while the map awaits a backup (M10). No owner log exists then.
- **Cost:** such a restore has the speed of `disk` durability.
- **Limit:** `import` and `restore --key` write into a cluster that serves clients, and have its durability. Both can be repeated.
- **Test:** `TestMemoryDurabilitySyncsWritesOfRestore`.

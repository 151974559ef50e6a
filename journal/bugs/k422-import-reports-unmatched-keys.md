# K422: `import --match` reported keys of other databases that do not match

State: fixed

- **Found by:** a model that read the code, as a tester.
- **Symptom:** an import that had copied every matching key of a cluster exited with 3.
- **Cause:** the count came from `INFO keyspace`, which knows no pattern.
- **Fix:** those databases are scanned with the pattern, so the report also names example keys.
- **Test:** `TestImportReportsOtherDatabasesOfCluster`.

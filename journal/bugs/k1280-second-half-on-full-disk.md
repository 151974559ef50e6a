# K1280: the directory of an earlier release did not open on a full disk

State: fixed

- **Found by** a model that reviewed the continuations of a holder's file (L17). No release had it.
- **Symptom.** The first start after an upgrade created `owner-logs/second/`. On a full disk it failed with `no space left on device`, although the end markers had been made optional for that case.
- **Fix.** The first continuation creates that directory. If it fails, a whole snapshot follows, as after any failed write.
- **Cost.** That one write has a few more syncs.
- **Test.** `storage.TestDirectoryOfEarlierReleaseOpensOnFullDisk`.

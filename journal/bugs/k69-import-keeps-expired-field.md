# K69. An import stored a hash field permanently if it expired during the import

State: fixed.

**Found by** a model, as a tester: 24 to 44 of 20,000 hashes kept a one-time code for ever.

**Cause.** `HPTTL` follows `HGETALL`. Its answer for a field that had expired in between, -2, counted as no expiry.

**Fix.** Any answer but -1 skips the hash. If all fields are missing, the key counts as expired.

**Cost.** None.

**Test.** `TestImportStoresNoFieldThatExpiresWhileItIsRead`.

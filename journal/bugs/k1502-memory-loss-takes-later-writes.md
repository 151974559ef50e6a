# K1502: with memory durability, a crash of three voters lost later writes too

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After three voters had crashed and returned, one crash of an owner lost its new acknowledged writes. No operator took part.
- **Cause.** The owner logged patches against versions that the voters had not synced.
- **Fix.** That of [K1501](k1501-owners-ignore-loss.md): such a crash is a loss (R23), after which owners write whole values (R24).
- **Test.** `TestLoggedWriteAfterLossOfUnsyncedWritesNeedsNoLostBase`.

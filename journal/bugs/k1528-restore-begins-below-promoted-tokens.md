# K1528: a restore begins below the tokens of a standby that was just promoted

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** After a restore, a promotion and another restore within minutes, a token fell by about 7 minutes of terms.
- **Cause.** The mirror reported the source's highest term with a margin of at least 4,096. In a source that had just been restored, that exceeded the ceiling, at which the next restore begins.
- **Fix.** A source with a ceiling reports exactly that (M31). The ceiling that a node reports already covers its highest term.
- **Cost.** None.
- **Test.** `TestStandbyOfRestoredClusterStaysBelowCeiling`.

# K1604: a mirror does not exit at a promotion that follows the manual

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** With its source stopped, it still ran 45 s after the promotion.
- **Cause.** It called the standby only when the feed had advanced.
- **Fix.** It also reads the standby's state every second.
- **Cost.** One small request a second.
- **Test.** `TestMirrorOfStoppedSourceExitsAtPromotion`.

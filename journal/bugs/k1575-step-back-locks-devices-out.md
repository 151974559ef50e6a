# K1575: after a step back of time, both clients lock out every recent device

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** With clocks an hour ahead, 20 devices connect and leave. After the correction, all 20 get `StaleGenerationError`, under a healthy status.
- **Cause.** The default generation of an acquire is cluster time. It is [K382](k382-step-back-locks-out-mqtt-clients.md) again.
- **Proposed fix,** untried. That of K382.
- **Test.** `TestDeviceConnectsAfterStepBackOfTime` is the expected failure, for both clients.

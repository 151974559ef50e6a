# K880: examples/gateway refused some message ids for ever

State: fixed

**Found** by a model, in a check of the promises. `once@example.org` and an id of 129 bytes got `BYE` on every attempt, although the protocol allowed any bytes but spaces and tabs.

**Cause.** The gateway passed the device's id unchanged as a request id.

**Fix.** Messages have numbers in place of ids ([K720](k720-gateway-recounts-message-of-first-release.md)), so the gateway uses no request id.

**Test.** `TestGatewayRejectsMalformedCommands`.

# K1582: the Node.js gateway example crashes when a device disconnects

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After 35 to 212 such connections, it exits with `Unhandled 'error' event`.
- **Cause.** It listens for errors only through `readline`, which removes its listener at the end of the input.
- **Fix.** It also listens for errors on the socket.
- **Test.** `TestGatewayServesDevicesThatDoNotAwaitReplies`.

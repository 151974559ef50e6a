# K1582: the Node.js gateway example crashes when a device disconnects

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After 35 to 212 such connections, it exits with `Unhandled 'error' event`.
- **Cause.** It listens for errors only through `readline`, which removes its listener at the end of the input.
- **Proposed fix,** untried. Listen for errors on the socket.
- **Test.** None. It has not been written.

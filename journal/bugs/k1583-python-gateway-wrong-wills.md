# K1583: the Python gateway example loses a will, and publishes a false one

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** A device whose connection times out gets no will, and its handle stays until the gateway exits. One that sends `connect`, `count` and `bye` without awaiting `ready` gets two errors and its will.
- **Cause.** `serve_connection` suppresses only `ConnectionError`, so `ETIMEDOUT` skips the calls of `abandon`. `handle_line` stores the session only after its acquire.
- **Fix.** It suppresses every `OSError`, and stores the task of the acquire, which later lines await.
- **Test.** `TestPythonGatewayAbandonsDeviceThatTimesOut` and `TestGatewayServesDevicesThatDoNotAwaitReplies`.

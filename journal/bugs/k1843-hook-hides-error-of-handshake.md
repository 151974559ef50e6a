# K1843: the hook hides an error of the handshake

State: fixed

- **Found by** a model, as a tester of the fix of [K1537](k1537-full-duplex-ignores-hook.md). No release has it.
- **Symptom.** With `DB: 1`, each write failed with `UNKNOWN` and advice on `FullDuplex`, in place of `ERR DB index is out of range`.
- **Cause.** The hook took any reply for a write that it had not seen sent as the reply to a full-duplex write.
- **Fix.** It returns such an `ERR` unchanged. The refusal of a write without an id now also names its other cause, a `WithTimeout` or `Conn` before `AddHook`.
- **Test.** `TestHookKeepsErrorOfHandshake`.

# K492: a handover overtook a queued withdrawal, and the fenced holder's event was lost

State: fixed

- **Found by:** a model, as a tester of the fix of K280.
- **Symptom:** the connection of an unsent acquire closed within 0.5 ms of a second acquire, whose reply was not sent either. For 118 of 300 keys the only event was that of the first acquire, whose token no client had.
- **Cause:** the close ends the handle at once, and only queues the withdrawal. A handover in between found no undelivered handle, which the next owner took as proof of a delivery, and so it dropped the holder's token. A queued detachment had the same race.
- **Fix** (H23, format 5): only a handle whose reply was sent is such a proof. The handover of a token without a handle keeps the replaced ones, as final.
- **Cost:** after such a handover, the replaced tokens stay in the record until the queued call or a later confirmation removes them.
- **Test:** `TestWithdrawalThatRacesWithHandoverKeepsEventOfHolder`.

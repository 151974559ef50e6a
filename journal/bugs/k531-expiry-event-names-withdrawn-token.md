# K531. An expiry's event names a token that no client ever had

State: fixed

**Found by** the simulator, in two of 20,000 seeds (910012738 and 910013994). It was not tried on real processes.

**Cause.** A token that is withdrawn after a final replacement takes over the expiry event of the replaced one, and keeps that one's number for it (H22). The end of the session dropped the number, but kept the event.
If the record expired later, the subscriber got the withdrawn token.

**Fix.** An ended token keeps the number too. It is stored only in format 5.

**Cost.** None.

**Test.** `TestExpiryAfterFinalWithdrawalNamesTokenOfHolder`.

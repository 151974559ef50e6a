# K590: a running member was listed as removed

State: fixed

- **Found by:** a model, by review. A test of eight nodes then showed it.
- **Symptom:** after `remove --disk-lost` for a node that ran on an empty disk, and so stayed a member, the status listed it in `removed` until its next restart.
  By the code, a roll would have omitted it after an orderly stop (K376), and neither the wire format nor its zone would have waited for it.
- **Cause:** every successful command was recorded as a removal, and only a new incarnation ended that. A node that rejoined before the news arrived had the same effect.
- **Fix:** a node records no removal of a name that its map lists as a member.
- **Cost:** none. A node whose map lags already listed the removed node as absent, until the command was repeated.
- **Test:** `TestMemberWhoseDiskIsDeclaredLostIsNotRemoved`.

# K591: links that only lost packets counted as failing

State: fixed

- **Found by:** a model, by review. A test of the monitor then showed the count. The fix of K35 caused it, and no release has it.
- **Symptom:** a member with four lossy, relayed links reported four failing links, but did not resign. The leader accepts only the resignations of those with the most (M8), so a member with three broken links would have stayed for as long as the loss lasted.
- **Cause:** `FailingLinkCount` included every relayed link.
- **Fix:** it omits a link that is relayed because of loss, while the direct link has answered within 1.5 s and the relayed path has failed no test.
- **Cost:** such a link counts up to 1.5 s later if it then breaks. A resignation takes longer.
- **Test:** `TestLossyLinksCountAsFailingOnlyOnceTheyBreak`.

# K721: a second rotation hid a node with an outdated `ca.crt`

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** one node kept the authorities A and B, while the others got B and C. The status named nobody, and after the renewal it named the others.
- **Cause:** the newest authority was the last in the longest `ca.crt`, and in a tie that of the first node by name.
- **Fix:** it is one that no node lists before another. Among several, it is the one that ends the most nodes' lists.
- **Limit:** if the lists share no authority and most nodes are outdated, the status names the others.
- **Cost:** none.
- **Test:** `TestOutdatedAuthoritiesAreReportedWhateverTheNodeIsNamed`.

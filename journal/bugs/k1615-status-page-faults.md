# K1615: the status page hides a user's hot keys, and shows false states

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** In Chromium, a user with prefixes sees no hot key if ten keys of others are hotter. After a pause of its node, the page once showed one node and 0 records for 3 s. Records are up to 50% too high when nodes return, and a lookup keeps its "Unavailable" after the recovery. Beside a long error, a failing key has one or two letters to a line.
- **Cause.** `mergeHotKeys` keeps the cluster's top ten before `limitToScope` filters. The others were not traced.
- **Proposed fix,** untried. Filter before the merge.
- **Test.** `TestOverviewHasHotKeyOfScopeBesideHotterOnes` is the expected failure for the hot keys. No test shows the others.

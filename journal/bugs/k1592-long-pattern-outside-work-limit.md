# K1592: a long pattern of `HSCAN` is outside the limit on work

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** A class of 1,000 characters takes 2 s for 10,000 fields, and a long literal 5 s for one field of 900 KB. A hundred such commands got their node demoted.
- **Cause.** `command.matchGlob` costs the product of the pattern's length and the text's, and nothing charges or bounds that.
- **Proposed fix,** untried. Bound the steps of a match.
- **Test.** `TestCostlyPatternOfHashScanIsRefusedOrQuick` is the expected failure.

# K1592: a long pattern of `HSCAN` is outside the limit on work

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** A class of 1,000 characters takes 2 s for 10,000 fields, and a long literal 5 s for one field of 900 KB. A hundred such commands got their node demoted.
- **Cause.** `command.matchGlob` costs the product of the pattern's length and the text's, and nothing charges or bounds that.
- **Fix.** A pattern is compiled to an automaton that advances 64 states with each word, and never backtracks. The longest takes 17 steps for each byte, and a class one. No pattern is refused.
- **Cost.** A table of 2 KiB for each 64 bytes of a pattern other than `*`, for each `HSCAN` and each page of `SCAN`.
- **Tests.** `TestCostOfMatchBarelyDependsOnPattern`, `FuzzGlob`.

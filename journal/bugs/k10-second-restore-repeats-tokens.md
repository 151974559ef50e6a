# K10: a second restore of one backup can repeat or lower tokens

State: fixed

**Found** by a model, by review. A tester showed equal tokens for two clusters that were created in one minute, and lower ones after five restarts of the first.

**Cause.** A restored cluster's first term rose with the backup's age, by two a minute after a week, and a cluster can use terms faster. Tokens had 2^23 terms, which a rate of one a second uses up in 97 days.

**Fix.** A new cluster has 35 bits of term, and its terms stay below a ceiling that rises by ten a second (M23). A restore starts above the ceiling. [The design](../design/term-ceiling.md) has the options.

**Cost.** A term has 268 million sequences for each partition, so a home asks for a new one after half of them (M24). A coordinator that has run for under 100 ms may delay a change of homes by that long.

**What remains.** The clock of `roamkv init` must be right to within the time between two restores. No system can order two clusters that share only a file without a clock.

**Tests.** `TestSecondRestoreOfOldBackupExceedsTokensOfFirst`, which fails on 596ef666, `TestSecondRestoreExceedsTermsOfFirst`, `TestTermsRiseNoFasterThanCeiling` and `TestTokensRiseThroughExhaustedTerms`.

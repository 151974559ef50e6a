# K10: a second restore of one backup can repeat or lower tokens

State: open

**Found** by a model, by review. A tester showed equal tokens for two clusters that were created in one minute, and lower ones after five restarts of the first.

**Cause.** A restored cluster's first term rose by one for each minute of the backup's age, and a cluster can use terms faster.

**Partial fix.** It now also rises by 8,192 whenever the age in hours, plus one, doubles: 3 terms a second at first, 8 a minute after a day, and 2 a minute after a week. That covers both cases for a backup of up to a day.
The cost is token space: about 40 successive restores of day-old backups, in place of 60.

**Why no fix is complete.** The second cluster knows only the backup and the clock, so it is above the first only if that cannot outrun a function of time. Tokens have 2^23 terms, which a rate of one a second uses up in 97 days,
and a limit on a cluster's changes of homes would delay its failovers. An operator who knows the first cluster's tokens passes `--token-floor`.

**Test.** `TestSecondRestoreOfRecentBackupExceedsTermsOfFirst`, whose last check is expected to fail.

# K751: a member whose map lagged ignored a removal

State: fixed

- **Found by:** a model, as a tester of the fix of [K590](k590-member-listed-as-removed.md), in one of ten runs. Another reproduced it on nine processes, by dropping the coordinators' packets to one member for 0.55 s.
- **Symptom:** after `remove` of a node that had just failed, that member still listed it as absent, in 26 of 30 rounds. By the code, as the leader it would also have awaited the node before raising the format (M12).
- **Cause:** a node records no removal of a member, and the message of the removal can overtake the map that expels it.
- **Fix:** the receiver waits up to 1 s for a map without that name. None of 30 rounds then failed.
- **Guessed wrong:** pausing members during the removal did not show it.
- **Limit:** a member that misses the message, or whose map is over 1 s late, lists the node until the command is repeated.
- **Cost:** `remove --disk-lost` for a node that stays a member takes 2 s longer.
- **Test:** `TestRemovalThatPrecedesMapIsRecorded`.

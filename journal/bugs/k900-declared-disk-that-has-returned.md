# K900: declarations without `--accept-data-loss` lost writes, if a declared disk had returned

State: fixed

- **Found by** a model, in a review, and reproduced in the simulator. All three members of a set are down. An operator declares A lost, which risks nothing. A then starts with its disk after all, and the operator declares B and C, as the status advises.
- **Cause.** The assessment counted on A's disk, so it asked for no flag and recorded no loss. But the map still marked A as lost, and so all three. The leader removed a sealed log at once, without its tail. A partition was served from A, but if A was expelled before the copy had finished, readers skipped the set and it served empty.
- **Fix.** A declaration revokes those of the set's disks that have returned (R8), so the map agrees with the assessment. For the same reason it is applied before the reports of empty disks, and never in a change that removes a member.
- **Rejected.** Not counting on a declared disk would demand the flag for a loss that need not happen. Revoking a declaration when its node joins would also revoke it for an empty replacement, which the map recognizes only later.
- **Limit.** A configuration of format 5 keeps its declarations. Readers never skip it, but its last disk may lack the latest writes.
- **Tests.** `TestDeclaredDiskThatHasReturnedIsAwaitedAgain` and `TestDeclaredHolderThatHasReturnedProvidesTail`.

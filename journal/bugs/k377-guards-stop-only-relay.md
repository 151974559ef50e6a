# K377. The guards stopped the only relay of a broken link

State: fixed

**Found by** a model, as a tester: with the links between two zones broken, `safe-to-stop`, `roll` and `drain` permitted stopping the third, and all writes stopped.

**Cause.** The guards counted voters and coordinators, and never asked whether the remaining ones reach each other.

**Fix.** Each report lists the node's broken links. The guards refuse unless both ends of each such link that stay have a direct link to a third member that stays.

**Cost.** A roll waits at the last relay until the network is repaired. Earlier releases report no links, so a link between two of their nodes is not seen.

**Test.** `TestStopKeepsRelayForEachBrokenLink`, `TestDrainKeepsRelayForEachBrokenLink`, and `TestOnlyRelayIsNotSafeToStop` on real processes.

# Leads that were not run, and limits of fixes

Models noted these while they tested the fixes that followed 54dce99. None has a reproduction unless it says so.

## Seen once

- After random faults had ended, one node's acquires timed out for over 15 s, on overloaded cores. It did not repeat after 59 bursts of kills, pauses, cuts and packet loss, with 5, 6 and 24 processes on four shared cores: no acquire failed later than 0.9 s after a burst.
- A slow node that could not receive and had no watcher was expelled after 5.1 s, against a stated 4 s, on saturated cores. Twenty repeats took at most 2.4 s.
- Simulator seed 900001878 at c68ee08 breaks B4 by one copy. The whole value that answers `BaseMissing` does not count as a transmission, so the next tick can repeat it after an earlier marker.
- Simulator seed 900004826 at c68ee08 breaks T1. After a power loss of all nodes, whose wall clocks were all three hours ahead, cluster time started 1.9 s late, of an outage of 2.6 s. Nobody has traced whether T6 or the check is wrong.

## From the code


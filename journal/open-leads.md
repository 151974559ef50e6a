# Leads that were not run, and limits of fixes

Models noted these while they tested the fixes that followed 54dce99. None has a reproduction unless it says so.

## Seen once

- After random faults had ended, one node's acquires timed out for over 15 s, on overloaded cores. It did not repeat after 59 bursts of kills, pauses, cuts and packet loss, with 5, 6 and 24 processes on four shared cores: no acquire failed later than 0.9 s after a burst.
- A slow node that could not receive and had no watcher was expelled after 5.1 s, against a stated 4 s, on saturated cores. Twenty repeats took at most 2.4 s.

## From the code


# Leads that were not run, and limits of fixes

Models noted these while they tested the fixes that followed 54dce99. None has a reproduction unless it says so.

## Seen once

- After random faults had ended, one node's acquires timed out for over 15 s, on overloaded cores. It did not repeat after 59 bursts of kills, pauses, cuts and packet loss, with 5, 6 and 24 processes on four shared cores: no acquire failed later than 0.9 s after a burst.

## From the code

- A grant has a record's entries from each of its former owner's logs, up to 8 MiB from each if the voters lacked a quorum (L2). With two such logs, it could exceed the 16 MiB that a node of 54dce99 accepts. That node could then not acquire the record until it is upgraded.

# Leads that were not run, and limits of fixes

Models noted these while they tested the fixes that followed 54dce99. None has a reproduction unless it says so.

## Seen once

- After random faults had ended, one node's acquires timed out for over 15 s, on overloaded cores. It did not repeat after 59 bursts of kills, pauses, cuts and packet loss, with 5, 6 and 24 processes on four shared cores: no acquire failed later than 0.9 s after a burst.
- A slow node that could not receive and had no watcher was expelled after 5.1 s, against a stated 4 s, on saturated cores. Twenty repeats took at most 2.4 s.
- Three seconds after a `remove` that raced with the end of a lease, three members still listed the node as not running, in one of ten runs (K590).

## From the code

- A grant has a record's entries from each of its former owner's logs, up to 8 MiB from each if the voters lacked a quorum (L2). With two such logs, it could exceed the 16 MiB that a node of 54dce99 accepts. That node could then not acquire the record until it is upgraded.
- In the MQTT example, two delayed CONNECTs of a new client from before a forward step get the same generation, so the older could win (K642).
- After a change of holders without a quorum of voters, writes and repetitions could fill an owner log to 48 MiB, which nothing frees until the voters return (K582). The most seen was 42 MiB.

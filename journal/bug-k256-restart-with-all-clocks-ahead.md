# K256: a full restart with every coordinator's clock ahead expires records and locks

State: open

**Found** by a model, as the rest of K3. It takes a restart of all nodes at which the clocks of all coordinators that return, and of most members, are ahead.

**Why no fix exists.** A restart after 1 s with clocks that are 2 h ahead, and a restart after 2 h with right clocks, give each node the same disk and the same readings.
The second must end with the right time and without an operator, so the first starts 2 h ahead. Only a host that did not reboot has a further clock, and a reboot is the usual way to get a wrong one.

**Test.** `TestFullRestartWithAllClocksAheadKeepsTime`, which is expected to fail.

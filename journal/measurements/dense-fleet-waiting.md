# Why the dense fleet waits with idle cores

**Question.** The dense fleet [fell behind before its crash](where-the-time-goes.md), and a commit took 380 ms. One machine does not show that. Is the time spent in the network, at a few slow machines, or in the nodes' own windows?
24 machines are the fewest with owner logs. Each runs a probe of the round trip, the scheduler and the disk beside its node, and the node prints its windows each second.

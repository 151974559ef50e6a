# The dense fleet for the sixth release

**Questions.** Where does the time of `dense-fleet-crash` go now that overloads have longer timeouts, on which machines do the other devices wait, and what does a node's CPU go to among 48 members with owner logs?
One machine cannot answer these: it runs six dense nodes without logs, on cores of one speed. The same run is repeated after the changes, with the loss of a zone and a power cut at half size.

The first run had nodes with idle cores and latencies of 10 s. Which of their queues grows, and why? A shorter run without offline devices prints every node's counters, socket queues and, in a backlog, an execution trace.

Do whole turns for sockets, the removal of logs from slow members, and one node for each voter shorten those tails? The same short run alternates between them on the same machines.

At 240 nodes, does one node for each voter cost more in packets than it gains in a burst (`fleet-burst-crash`, both settings on the same 120 machines)?

Among 1,000 nodes, does the loss of a rack still take 16 s after the changes to rebuilds (`growth-crashes-1000`)?

# The age of a connection's input

**Problem.** A command can wait in the kernel while its client gives up and retries. An acquire then fences its retry ([K391](../bugs/k391-delayed-close-runs-abandoned-command.md)),
and a go-redis pipeline outlasts its `ReadTimeout` ([K791](../bugs/k791-short-pauses-on-unix-socket.md)). Both need to know how long the input has waited.

| Option | Result |
|---|---|
| Detect pauses of the process, and ask `TCP_INFO` | The earlier design. It missed pauses below 200 ms, the Unix socket, and all but the latest segment. Each gap got another detector. |
| Read ahead before each acquire, to reveal a close | Also earlier. It slept for 2 to 50 ms, and could not see a close that a proxy holds. |
| A read deadline on each connection | Not built: 200,000 wakeups a second for 10,000 idle connections. |
| **The time at which the socket was last seen empty** | Chosen. Each read is such an observation, and one `poll` of all sockets every 50 ms adds the idle ones. |

The bound needs no cause of the delay, and its error is always on the safe side. It deletes the node's pause detector and five methods of the front end's interface.

**What an empty socket does not show.** After the receive window has closed, up to 4 MiB wait in the sender's kernel, and the socket is empty for a round trip. So after 16 KiB, an empty socket counts only if it is empty again 2 ms and two round trips later.
A first version counted that round from the last large read. It took the rest of a backlog for fresh, because the window can stay closed until the very read that empties the socket.
A connection that never passes that test, or is never empty, advances by volume: input is younger than what arrived 12 MiB earlier.
A new connection inherits the bound of its listener, from the poll before the latest, because a poll can run between the accept and that read.

**Cost.** A poll of 1,000 idle sockets takes 0.17 to 0.20 ms (`BenchmarkPollOfIdleSockets`, three runs on a busy machine), which is 0.4% of a core. Fresh input counts as up to 50 ms old, and 100 ms on a new connection.

**Limit.** A delay in the network or in a proxy is invisible, since such input arrives like fresh input.

# Transport: system calls and wake-ups

## Problem

At the fleet's size a connection carries a few frames a second, so frames rarely share a write. Each one pays for its own system calls and thread wake-ups,
and a node may hold 1,000 mostly idle peers.

## Design

`crypto/tls` runs over memory (`socket.go`), and the connection makes the system calls itself. `Flush` encrypts and writes on its caller's goroutine, without blocking;
a writer goroutine exists only while a socket is backed up. The handler runs on the reader, which at first was a goroutine for each connection and is now one for each lane (`write-path.md`). Buffers are pooled and held only while they have contents.

## Measurements

Two processes on loopback, TLS on, one 1 KB frame and its echo about every millisecond, 2,500 frames a run, in alternation. The figures are the echoing
process's CPU per frame, from `getrusage`. The machine was a shared 32-core AMD EPYC guest at a load average near 38, hence the spread.

| Variant | CPU µs, `GOMAXPROCS=1` | CPU µs, `GOMAXPROCS=4` | Voluntary context switches per frame |
|---|---|---|---|
| As built | 103, 89, 90 | 116, 85, 60 | 1.0 |
| `Syscall` instead of `RawSyscall` | 191, 161, 155 | 154, 160, 124 | 3.0 |
| A confirming read until `EAGAIN` | 90, 94, 81 | 79, 75, 80 | 1.0 |

- **`RawSyscall` saves about 45%.** An ordinary system call in a process that was idle wakes the runtime's monitor thread, which then sleeps again. The sockets are
  non-blocking, so the scheduler need not be told. Any other ordinary system call on the same path, such as a file write, can be expected to pay that wake-up again.
  macOS has no raw system calls and uses the ordinary ones.
- **Skipping the confirming read gained nothing measurable.** That was a wrong guess: the wake-up costs far more than the call. It does take a round trip from three
  system calls per end to two (`BenchmarkRoundTrip`: 22 µs, both ends in one process on one thread). With a reader for each connection it had a price: an end of stream that arrived together with the last bytes was noticed only
  at the next write, whose frames were lost and retransmitted.
- **An idle connection costs 15 KB of heap and stack per end** (`BenchmarkIdleConnections`), and one parked goroutine.

## Options not built

| Option | Why not |
|---|---|
| One poller goroutine for all connections | Saves the stacks, but needs epoll and kqueue code and serializes a lane's handlers. It was built later for Linux, because pacing needs it. It also sees an end of stream at once. |
| Pings to find black holes | They cost wake-ups on idle links, and mistake a paused peer for a dead link. `TCP_USER_TIMEOUT` of 2 s does the job in the kernel. It also closes a connection whose peer reads nothing for 2 s with full buffers. It misses a proxy that stops forwarding, so probes were added (`silent-connections.md`). |
| Holding a handshake slot for the whole handshake | A paused peer or a silent client would hold it until the timeout, and two nodes could wait for each other's slots. A slot is held only while computing. |
| Always keeping the connection from the lower address | It would refuse a peer that redials after losing that connection. The newest connection wins; the address breaks only the tie in which both hellos are in flight. |

# K1902: the Redis port loses its goodput in an overload

State: open

- **Found by** a model, in single runs with one processor for each of three nodes.
- **Symptom.** At five times its capacity, a node should keep 80% of its peak goodput.
  - 9,000 connections without pipelines, whose clients time out after 250 ms, reconnect and retry, completed almost nothing in 6 s.
  - 4,000 connections with pipelines of 64 kept about half of the peak.
  - A scaled `dense-overload-3` with `--interface=resp` kept 75%. With `call_deadline_s=0.25` it kept 47%, and left 431,000 operations unfinished.
- **Cause.** Not traced. See the [figures](../design/delayed-failures.md#what-remains).
- **Test.** None. It is a target of speed. That workload shows it.

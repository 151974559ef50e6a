# The slow log

## Problem

The log named one slow key every 10 s, without its command, its client or the stage in which it waited.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Stages | A timer inside each pooled call, which the owner fills from the time that it has already read | The trace of acquires: it covers no other request, and allocates the names of the voters |
| Where the reply has them | The last argument of the command | A seventh element: libraries decode the six of Redis by position |
| Arguments | The key, and the count of the others | Truncated values, as in Redis: a short value would appear whole |
| Memory | A ring of 1,024 entries, filled without an allocation | A list of formatted entries: under overload almost every command is slow |

## Cost

One client sent pipelines of 500 `SET`s to one node, on three cores of a machine with a load average near 100. Six alternating runs gave these microseconds of CPU for each `SET`, with 6.7 allocations in each case:

| Build | Runs |
|---|---|
| Before | 13.9, 12.9, 15.1, 15.8, 21.4, 17.5 |
| No command is slow | 15.6, 15.4, 12.1, 16.8, 21.8, 17.2 |
| Every command is slow | 15.7, 17.3, 19.0, 20.3, 18.9, 18.0 |

The noise hides the difference between the first two. In one profile of each, the slow log and the stages had 1.7% of the samples if no command was slow, and 2.0% if all were.
The likely cause of the first figure is cache misses, since two cores write the timer. Keeping it in the owner's task, and copying it only for a slow request, was not tried.

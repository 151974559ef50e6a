# An acquire that has waited yields to newer ones

## Problem

A client sends an unconditional acquire to a node that is paused, gives up, and succeeds on another node. The first node wakes, and its acquire fences the retry (K391).
The close of the connection cannot prevent that, since a proxy or a full buffer can delay it. [Final acquires](final-acquires.md) make it worse, because nothing undoes the token.

## Options

These were compared by reasoning. Mutations of H24 cover the last three rows of the second table.

| Option | Result |
|---|---|
| Require a condition or a generation | Exact, but breaks every client that sends a plain `ROAM.ACQUIRE` |
| Refuse every acquire that has waited long | A storm, in which all wait long, starves. Format 5, which stores no time, first did this for old input and a member's token, and refused 83% of a healthy pipeline of 20,000 takeovers. It now does so only after a pause of the node |
| **Store a time with the token, and refuse only if that is later than the acquire's arrival** | Chosen. It adds about 10 bytes to a record |

The hard part was to refuse no ordinary takeover:

| First idea | What it refuses wrongly | Rule |
|---|---|---|
| Store the time of the commit | In a storm, the retry of an acquire that was itself slow | Store the arrival |
| Always subtract the input age, or add a margin for clocks | A takeover that follows an acquire closely, and then awaits the holder's expulsion | Ignore an age of up to 200 ms, and use no margin |
| Treat the wait for a contended record like a pause | Most contenders, whose order at the home is only roughly that of their arrival | They yield only to one that arrived 200 ms later. A Go caller, which cancels exactly, yields to none |
| Compare only times | The second acquire of one key in a long pipeline | The handle remembers its connection |

## Limits

A request that the network delays before it reaches the node looks new, in any system. So does one whose client gives up within 200 ms. `GENERATION` and `IFTOKEN` cover both.

## Measured

Four processes on four busy cores, one run each. Four pipelines in a row that each took over the same 20,000 keys had no refusal. Nor had 8, 50 or 150 clients that contended for one key, with waits of up to 0.74 s.
After pauses of 0.25, 1 and 2 s, an acquire whose retry had succeeded elsewhere was refused, and the retry's handle kept writing.

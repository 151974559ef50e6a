# A committed acquire is final

## Problem

A failed acquire used to be [withdrawn](failed-acquires.md), which made the replaced token valid again. Only the acquire's process knew whether it would do that, so other owners had to wait for it or overrule it.
Three bugs had no fix within that design: a refusal fenced the holder (K8), a long chain lost the holder's event (K393), and a takeover was reported up to 10 s late (K39).

Finality removes all three, and leaves one question: which loss event follows a token that no client has received?

## Options

These were compared by reasoning, and the last three also in the tests of `ownership`.

| Option | Result |
|---|---|
| The token's own event, always | A will for a connection that was never accepted. The fenced holder's will is lost if the acquire asked for none |
| The event is inherited, and the handle's first write replaces it | Exact, but an acquire with a loss event takes two commits, and `ROAM.ACQUIRE key ONLOSS data` would have to change |
| Store both, and always pass on the older one | Wrong guess, and the simplest. After a crash of a holder that had not written yet, a failed takeover caused the event of the session *before* that holder's, which had had a successor |
| Store both, and always pass on the newer one | A pipeline of acquires with unsent replies causes the event of a token that nobody had |
| **Store both, and pass on the older one only if the handover says that the reply is unsent** | Chosen |

## Cost

- An acquire that commits after its caller has given up now always fences the holder. Its device has usually moved.
- A takeover is still one commit. If it asks for no event of a kind that its predecessor had, a second commit follows in the background. Without that, a crash at any time before the first write would cause the predecessor's event.
- A record without events stores nothing about its predecessor. It used to store about 20 bytes until the first write.

## What no design can know

If the acquire's node crashes around its reply, the record is the same whether or not the client got the token. The session causes one event either way, but it may be that of the other token.
Likewise, a reply that the kernel has accepted counts as delivered. A client that may die before it reads the reply needs `LEASE` or `AUTORELEASE`, as it does for any later death.

## Beside the previous release

The inherited events are stored as a chain of one replaced token that is ended and final. The previous release treats that as this one does, so no format had to change.
The reverse needs care: that release may restore a token that this one has already refused. So in format 5 an owner that receives such a chain commits it as final first.

# What outlasts a deletion, and full queues

Rules Q1 to Q4.

## Problem

- `DEL` and `SET` within the grace period of a detached token kept the idle timeout, which then deleted the new value. `Draft.Delete` never removed it.
- `roamkv del` and `restore --key` under a live handle took the numbering from 10 back to 3. The holder skipped seven acknowledged messages, and trimmed them.
- In the MQTT example, one full queue failed a publish for all subscribers, so a will was repeated every 15 s. A full queue also failed the `HSET` of an acquire.
- A CONNECT that waited in a paused broker took the session from the device's later connection, and with a clean start deleted its messages.

## The idle timeout

| Option | Result |
|---|---|
| Every deletion removes it | Rejected: a holder that empties its record would leave a session that never expires, which an earlier fix removed |
| It stays while the token is attached | Rejected: with lazy resumes, a crashed node's token stays attached for the grace period |
| It stays while the owner has the handle | Built first. A deletion by key during a pause of the holder then left a session that never expired |
| Only a write through the handle brings it back | Rejected: Redis clients write by key under their own handle, and the second release promises that the timeout applies |
| The same as the third, and the token keeps it for a session that continues | Chosen. The result no longer depends on whether the handle has resumed yet |

The rule at the deletion was not enough. A deletion under a handle, followed by a crash or a takeover, still passed the timeout to the next writer.
So did the removal of a last field, which is now a deletion like any other.

The suspended timeout is in the token and not in the record, so that a withdrawal (H21) restores it with the token. The first version removed an empty record's timeout as a change of the acquire, which made a failed one fence the holder.

## The numbering

| Option | Result |
|---|---|
| `del` and `restore` fence the holder | Rejected: operations by key promise to leave the handle, and an expiry has the same effect |
| Only an id for each queue | Rejected: existing readers pass only a number, and would still lose messages |
| The last number in the ownership metadata | Rejected: local reads and drafts see only the record |
| A queue section whose last number is 0 | Chosen. It needs no flag bit, of which none is left |

A restored queue is renumbered even if its last number is above the holder's, since the backup may have an earlier queue of the key. That can repeat entries, but hides none.
A draft cannot know whether the token is live, so within one commit the numbering always continues.

Without a token, the number alone missed a new queue that had already grown past it. Numbers that never repeat would have to start from the version, but released programs expect 1.
So a cursor also has the queue's id, which adds 16 bytes to the record. A backup omits it, since a restore must end every cursor.

A gap as an error would stop every existing reader at its first deletion, so it is a count. A limit is an argument, as in Redis's `XADD`: a stored one would need its own rule for deletions.

## The delayed CONNECT

The generation is cluster time less the socket's age from `TCP_INFO`. That age has the resolution of a kernel tick, so applying it to every connection could refuse a reconnect within
milliseconds. A connection under 100 ms old therefore uses the current time, and retries a refusal.

mochi-mqtt closes a connection with the same client id even if the hook has refused the new one, which would publish the live connection's will. The example gives it a random id.

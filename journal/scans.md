# Scans return only committed state

## Problem

A scan returned the highest version in a write quorum, even if one voter had it. A `Delete` that reached one voter and never committed hid a live record from `Count` and from a backup.
A scan also compared a copy's deadline with a later clock reading, and so omitted a record whose expiry had been removed in between.

## Options

| Option | Outcome |
|---|---|
| Return the lower of two versions | Rejected: the higher one may have been acknowledged before the scan began |
| Read every key through its owner | Exact, but rejected: every idle record would cost a load and a write-back |
| Store a commit mark in the copy | Rejected: a second write for each record, and existing data has no marks |
| Ask the home whether a key has a later owner | Rejected: a grant and a release can both fall between the voters' replies and the question, so each page needs a round trip before and after |
| Read through the owner where the voters disagree | Chosen, with the additions below |

## What failed

The first guess was that a version on a majority has committed, as in Paxos. It has not, in three cases, each of which now has a scripted race. Voters report those copies as unsettled (R16).

- Voters answer with writes that they have not synced. Waiting for the sync would delay every page of a busy voter, so they name the keys instead.
- During a reconfiguration, a commit also needs a majority of the next voters.
- A load, unlike a Paxos prepare, does not fence earlier sequences. An abandoned write (O4) can reach every voter after its successor's load, and is then overwritten.

Adding every scanned value to the simulator's history, as a read that never returns, made the linearizability search exponential: some seeds had not ended after ten minutes.

## Cost

`go test -run none -bench 'NodeSize/records=25000$/Scan' -benchtime 3x` scans 75,000 records of 1 KiB just after writing them. With four processors of a busy machine, alternating,
d015576 took 823, 693 and 786 ms, and a build with this and unrelated changes 812, 906 and 829 ms.

## Remaining gap

A voter remembers a load in memory, until the write-back arrives. That does not cover a load whose write-back stays on a minority while a reconfiguration copies an uncommitted version
that the load missed to a new voter. It takes two owners in succession that each fail in mid-write, and a scan that precedes every other use of the key and misses the voter that answered the load.
A voter also forgets the load of an absent key after 8,192 later ones. Closing both needs a durable promise for each load, which would add a sync to every takeover after a crash.

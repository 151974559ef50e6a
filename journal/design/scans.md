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

## Loads that the voters forget

The first version had two gaps, because a voter remembers a load only in memory.

1. A load misses an uncommitted version, and a reconfiguration then copies that version to voters that never saw the load. A scan returns it, and the write-back undoes it.
2. A voter forgot the load of an absent key after 8,192 later ones.

| Option | Outcome |
|---|---|
| A durable promise for each load, as in Paxos | Rejected: it adds a sync to every takeover after a crash |
| Voters refuse a write-back whose load has missed their copy | Rejected: a write-back in an owner log commits without its voters |
| Loads count only under their configuration number, and the owner repeats one whose number has changed (R18) | Chosen for the first gap. It costs one round trip, only for a write-back that is in flight during a change |
| A scan needs the reply of every voter, or doubts the whole page | Chosen with it: the third voter may be the only one that holds the write-back |
| Wait for that voter for half of the timeout | Rejected: one hung disk read stalled every page, which `TestHungReadBlocksNothingElse` noticed |
| One sequence for each partition stands for all evicted loads | Chosen for the second gap |

On six reserved cores, the benchmark above took 762, 775 and 639 ms before these changes, and 830, 837 and 836 ms after them.

A barrier without logs used to ask a quorum of the voters of partition 0 whether logs had begun, and ignored that partition's next voters. The page's own replies now bring that news, so the special case is gone.

## Format 3

With 15 times as many scans, one simulator seed in 14,000 returned a version that was on two former voters and on one of the next. The cluster had format 3, whose replies cannot name unsettled copies.
Limiting the promise to format 4 was rejected, because an operator is likely to take a backup during an upgrade. Until the format rises, a scan reads every key through its owner.

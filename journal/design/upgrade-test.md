# Testing the upgrade

## Problem

Format 4 is the first that a cluster must reach by a roll. The existing test patched the current build into a "next release". Both sides then share every change, so it cannot fail when a change breaks the released code.
The simulator raised the format in one experiment, without faults, to a number that encoded nothing differently.

## Options

| Source of the old nodes | Result |
|---|---|
| This build with `MaxFormatVersion` 3 | Used in the simulator, in three of ten schedules with overlapping faults. It finds races around the raise, but not a change that ignores the format |
| A committed binary | Not built. It adds tens of megabytes for each platform and release |
| The Go module proxy | Not built. It needs a published version, and the fault suite's node is in another module |
| **`git archive` of the released commit** | Needs no network. With `-trimpath`, the build cache serves later runs |

A shallow clone or a source archive lacks the commit. The tests skip only there, `.ci/run` prints that, and any other failure of git fails them.

`TestRollFromPreviousRelease` waits the real minute before the raise, so that both binaries are unpatched. It takes about 2 minutes, mostly idle.
The released `embeddednode` had no queues or events, so the test adds one file to it that uses only the released API.

## What failed

- **The simulator refused its own old nodes.** In about 1 of 1,500 seeds, the format rose before the last old node had joined a forming cluster. The simulator now upgrades such a node, as an operator would.
- **Raising `storage.FormatVersion` with the wire format** was rejected on reading the code. A node stamps its directory when it opens it, so no node could have gone back before the raise.

# I/O errors

## Problem

Every error but a full disk in a commit was permanent. `EMFILE` while creating a segment, which writes nothing, stopped a node until its
restart, and a reconnect storm can cause that on every node.

The restart was also the only step that was unsafe. After a failed fsync, Linux marks the pages clean and ext4 keeps their contents. The
new process read the failed batch from the cache, synced nothing, and appended to it. Once the cache was dropped, the log had a hole and was
set aside whole, with all later writes. The simulated file system hid this, because its next sync wrote everything.

## Options

| Option | Result |
|---|---|
| List the errors that pass, and keep the rest permanent | Rejected. The list is open-ended: `EFBIG`, or `EIO` from a network disk that returns |
| Keep only a failed write or sync permanent | Rejected. The remedy would be a restart, which must rewrite the batch from the page cache. The running process can rewrite it from its own memory |
| Repeat every failed step, and keep only corruption permanent | Chosen |

A second fsync alone would be wrong; a retry always writes the data again. `Open` does the same for the last batch of each log and for the
manifest. No earlier batch can be affected, because a batch is written only after its predecessor's sync has succeeded.

Retrying needed three more rules:

- After a failed update of the manifest, the disk may list the new segment. A retry that fails to prewrite it removes the file, and a crash then finds a
  missing segment. So maintenance first restores the manifest. The random test fails without this.
- A segment that cannot be preallocated must not stop compaction, which is what frees space and a reusable file.
- Without a preallocated segment the active segment grows, and offsets have 32 bits. The log refuses new writes from 2 GiB.

## Real processes

Three nodes of `roamkv dev`, with errors injected by `strace -e inject`, one run each. No acknowledged write was lost in the runs of the first three rows that recovered; the last checked only health.

| Fault | 57e5915 | Now: healthy after the fault ends |
|---|---|---|
| `ENOSPC` from `pwrite64` on two or three nodes, for 3 to 12 s (4 runs) | Recovered | 0.2 to 0.3 s |
| `EIO` from `pwrite64` on one node, for 3 s | Not in 25 s | 0.3 s |
| `EDQUOT` from `pwrite64`, or `ENOMEM` from `pread64`, on all; `pread64` delayed by 8 s on one | Not run | Up to 0.4 s |
| `ENOSPC` on one node for 5 s, then on a second while the first returns | Not in 40 s | 0.4 s |

The last row explains a node that logged "disk is usable again" and never joined, which had looked like a second defect. The node had been
removed from Raft, which left two coordinators. Its join made the other one write its control log, whose failure was permanent, so no quorum remained.
Filling the disks at the same moment, or a second apart, did not reproduce it.

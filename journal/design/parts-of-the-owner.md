# The parts of the owner

**Problem.** One type had 309 methods in 55 files, and any of them could change any state. Shards need to know which state belongs to a partition, and which to the node.

**Result.** The counts are the methods of that type after each step.

| Step | Methods | What left |
|---|---|---|
| Deletions; packages `lookup`, `home`, `events`, `requestlog` | 284 | The messages, directories and reports, the event router, the request log |
| Types within the package | 197 | `taskTable`, `originTable`, `locator`, `admitter`, `stepRunner`, `workBudget`, `memoryAccount`, `sweeper` |
| Sessions and handles | 134 | Package `session`, `sessionEditor`, `handleTable` |
| `Shared` | 133 | The process's handles, the event router and the memory total, to which a shard only refers |
| Payloads; the names `owner` and `Shard` | 133 | The fields of `Request` that belong to one action |

All steps but one left the traces of over 50 simulator seeds identical, but for the names of messages. `Shared` changes them: events are now routed after the tick's admissions, and an event message starts no waiting work.

## Choices

- **A package for the messages.** The home must read lookups and write transfers, and the owner imports the home. Keeping the messages in `home` would have made batches and handovers, which the home only passes on or never sees, part of its interface.
- **A home in each shard.** Its directories belong to partitions. The event router is shared, because credits belong to members.
- **The request log gets a context, not an interface to its owner.** Only the stored floor is read on demand. Reading it at once would decode the metadata for each write of a record with a log.
- **Session rules return values, and `sessionEditor` applies them.** Each change takes a version, logs an undo entry and resets a timer, in an order that the revisions depend on. One pure function from state to state would have had to return that list.
- **A payload is a pointer in an interface.** The Go API and the Redis port keep the common one inside their pooled call, so a write allocates no more than before. A Redis acquire allocates its payload.
- **Origins stay in the owner's package.** They share tasks, slots and entries with it, and a request that finds its record here passes through both within one call. A package would have had to export all three.
- **The tests of several roles stay with the owner,** whose harness runs four nodes. Only those of one type moved.

## What several shards still need

- `Home.lastLookupID` and `lastForwardSerial` assume one ordered stream from each peer. They must count for each partition, in a new format.
- A shard must create directories and reports only for its own partitions, and messages that name several partitions must be split.
- `Shared` and `Process` need their own lock, or atomic counters.

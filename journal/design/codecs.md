# The wire codec and the Redis parser

Both are the project's own, although libraries exist. Neither was measured against a library: the reasons below are properties of the designs.

## Between nodes and on disk

Messages are small, except for a record's value, which a voter should not copy. Raft entries and maps are stored, and every coordinator must read them alike.

| Option | Judgement |
|---|---|
| JSON | Used only where speed does not matter, as in the hello and the status. Binary values would need base64 |
| `encoding/gob` | Its type descriptions belong to a stream, but a frame is encoded before its connection exists, and may be dropped |
| Protocol Buffers | Needs a generator and a second set of types. It skips unknown fields, and a coordinator that does so [diverges](formats-and-settings.md) |
| **One `Code` method for each type, which both encodes and decodes** | The two directions cannot disagree, and a decoded value can alias the frame |

The price is that the fields have no tags, so any change needs a new format version. The first release had no version in its encodings,
which is why the upgrade from it takes a full restart.

Decoding was 5% of the profile at the fleet's load, and not copying the value removed three quarters of a write's garbage ([write-path.md](write-path.md)).
Fuzz tests cover the codec and each layer's messages.

## The Redis protocol

A server library such as redcon owns the connection and its read loop, and calls a handler for each command. The front end needs that loop itself:

- It stops reading a connection that exceeds its share of [one memory budget](client-memory.md).
- It refuses an oversized command when the length arrives, with a lower limit before authentication.
- It parses ahead to [prefetch records](redis-front-end.md), runs commands on different keys concurrently, and replies in order.

What remains is small, because a command is a flat array of strings or an inline line: about 340 lines with the writer of RESP2 and RESP3.
Parsing and dispatch were 9% of the profile of pipelined reads.

The price is compatibility. The parser is fuzzed and the replies are compared with Valkey's, yet the first release refused an inline word of several quoted parts.

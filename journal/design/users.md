# Users, roles and key prefixes

## Problem

One password could write every key and also declare disks lost, and the read-only one could export the database. Teams therefore needed a cluster each.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| File format | TOML, with the parser and the text decoding of the configuration file | One line per user, as in Redis's ACL file: it needs a parser of its own, with quoting for passwords and prefixes |
| Missing `prefixes` | An error | Every key: a lost line or a file cut short would grant everything |
| Errors | The line and a fixed text | The parser's message: it quotes an unquoted password, and errors reach the log and the status |
| A file that is being written | Two reads 100 ms apart must agree | Only refusing an empty file, which is also done: a file cut between two users is valid, and would revoke some |
| Reduced rights | Close the user's connections and end its leases | A check at each command: it misses queued transactions, waiting commands and handles of idle connections |
| Added rights | Apply in place | Closing too: a new prefix would fail the commands in progress |
| Cursors of HTTP scans | The last key that the user may see | The scan's own next key, which can be another user's |

## Events

A filter in the front end would hand another user's event back only by its repeat, 15 s later, and count against the subscriber (N12).
One credit per member with the union of its prefixes keeps events apart between nodes, but a full queue of one user would still stop the member's credits for all.
One heap at the owner would block at an event that nobody may take. So credits are per member and scope, and the owner has a heap per longest known prefix (N13).

None of the rejected options was built or measured. The simulator's subscribers have no scopes; N13 has unit tests, mutations and a test on three nodes.

# K41: `roamkv dev` has no passwords

State: fixed

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** any local user could read and write a `roamkv dev` cluster.
- **Cause:** `devcluster` passes `--no-password`. A password would break the README's first steps, and every program that follows the released manual.
- **Fix:** `dev` also passes `--same-user-only`. The node asks the kernel (`sock_diag`) who owns the client's socket, and closes the connection unless that is its own user or root.
  A closed socket has no owner, and the kernel reports it as root's, so it is refused.
- **Rejected:** `netlink.SocketGet`, which compares only ports and misses Java's mapped IPv6 sockets, so only that library's transport is used. `/proc/net/tcp`, which takes a pass over all sockets for each connection.
- **Outside Linux** there is no such query, so `dev` generates one password for its nodes, and prints the two variables that pass it to `redis-cli` and to the commands. Running `lsof` for each connection was not built: no Mac was available.
- **Cost:** other users' clients need `dev --all-users`. On Linux, a client that closes its socket before the node has accepted it loses its commands (K471). On macOS, clients need the password.
- **Tests:** `TestDevClusterServesOnlyItsUser`, `TestClosedSocketHasNoUser`, and `TestDevClusterRequiresPasswordOutsideLinux`, which CI runs on Linux with the tag `roamkv_portable`. None has run on a Mac.

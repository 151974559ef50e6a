# K41: `roamkv dev` has no passwords

State: open

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** any local user could read and write a `roamkv dev` cluster. That is fixed on Linux, and remains on macOS, where the command says so.
- **Cause:** `devcluster` passes `--no-password`. A password would break the README's first steps, and every program that follows the released manual.
- **Fix:** `dev` also passes `--same-user-only`. The node asks the kernel (`sock_diag`) who owns the client's socket, and closes the connection unless that is its own user or root.
  A closed socket has no owner, and the kernel reports it as root's, so it is refused.
- **Rejected:** `netlink.SocketGet`, which compares only ports and misses Java's mapped IPv6 sockets, so only that library's transport is used. `/proc/net/tcp`, which takes a pass over all sockets for each connection.
- **Not built:** macOS has no such query. Running `lsof` for each connection would work in principle, but no Mac was available to test it.
- **Cost:** other users' clients need `dev --all-users`. A client that closes its socket before the node has accepted it loses its commands.
- **Tests:** `TestDevClusterServesOnlyItsUser`, `TestClosedSocketHasNoUser`. `TestUserOfConnectionIsKnownOutsideLinux` is an expected failure, which CI runs with the tag `roamkv_portable`.

# K841. The systemd unit refuses what some settings need

State: fixed

**Found by** a model, from another project's report of the same kind, with a seccomp filter that equals the unit's.

**Symptom.** With `same_user_only`, the node exited with code 2 and `address family not supported by protocol`, and the unit never restarts that code.

**Cause.** Nothing compared the unit with the node. A review of its other directives, which was not run under systemd, found more:

| Directive | Effect | Fix |
|---|---|---|
| `RestrictAddressFamilies` | `same_user_only` has no netlink socket | `AF_NETLINK` |
| `ProtectSystem=strict` | A `data_dir` on another disk is read-only, and so is `/run` for `unix_socket` and `exit_watcher_file` | `ProtectSystem=full`, and `RuntimeDirectory` |
| `PrivateTmp` | No client finds a `unix_socket` in `/tmp` | Removed. The node has no temporary files there |
| `ProtectClock`, `SystemCallFilter` | `adjtimex` is refused, even to read | It is permitted. Setting the clock still needs a capability |
| No `SystemCallErrorNumber` | Any unlisted call ends the node | `EPERM` |

**Cost.** The node's user can write to `/tmp`, and to its own directories outside `/var/lib/roamkv`.

**Test.** `TestUnitPermitsWhatEverySettingNeeds` traces a node with every listener and file setting through a crash and a drain. It compares the system calls, address families and written paths with the unit.

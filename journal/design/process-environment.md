# Faults of the process's environment

| Fault | Before | Decision | Rejected |
|---|---|---|---|
| The log's pipe is full | The leader logged under its lock, stopped and was expelled | `internal/support/asynclog` queues records in front of the `slog.Handler` | A non-blocking writer: it does not cover an embedder's handler. `O_NONBLOCK` on standard error: other processes share the flag |
| A panic | Exit code 2, which the systemd unit does not restart | `debug.SetTraceback("crash")` and no core dump | Another code for an invalid configuration: 2 is documented |
| 1,100 idle clients at 1,024 descriptors | The replica log could not open a segment | Each port has a share of the limit | Reserve descriptors that are closed on demand: `accept` can take them first |
| 256 idle HTTP connections, or 4,096 on the peer port | Probes and peers were locked out | Close the least recently active | Shorter timeouts: a client that reconnects still holds every slot |
| A name server takes 1.6 s | No connection, because the connect timeout of 1.5 s covered the lookup | Look up separately for 15 s, and use the last answer after 100 ms | A longer connect timeout: it delays recovery after a partition |

An old answer can name an address that another node has since received, and a link would stay connected to that node. So a connection from an old answer is kept only if the peer
advertises the name that was dialled.

The runtime writes a panic to standard error itself. A [child process](../bugs/k32-crash-hangs-on-blocked-stderr.md) keeps that from blocking. Records still in the queue at a crash are lost.

## Running the deployment files

| File | Trial | Result |
|---|---|---|
| The systemd unit | The manual's five steps on three emulated Debian 12 machines, with a lease of 3 s | The node and its watcher run under the unit's restrictions. It restarts after SIGKILL and SIGQUIT. On one machine, it stayed stopped after exit codes 0 and 2. |
| The manifests | kube-apiserver and kube-controller-manager 1.34.3, without a kubelet | Strict validation passes, and all pods are admitted under the `restricted` profile. |
| Their commands, the Dockerfile's build and `roll` | As plain processes, in `test/deploy` | They pass. No container engine was available. |

The emulated machines shared overloaded cores. Recoveries there took up to three minutes, and two later attempts formed no cluster before they were stopped. The cause was not isolated.

# The default password

**Problem.** The loopback ports had no password by default, so every local user could read and write all records. The documentation only warned of it.

| Option | Result |
|---|---|
| Accept only connections of the same user, by the socket's owner | Rejected on paper. It needs `sock_diag` or `/proc/net/tcp`, which sandboxes may lack, and admits a browser of that user. |
| One password per user, in the home directory | Rejected on paper. Services may have no writable home, and commands would send the password to any program that takes the port. |
| A password in the data directory, and a locked entry in the user's cache directory that points to it | Chosen. It serves embedded nodes too, and a command sends it only while the user's own node holds the port. |

`roamkv dev` keeps its ports open, because scripts drive it with nothing but the addresses in `cluster.json`.

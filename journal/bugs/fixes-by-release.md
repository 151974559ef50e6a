# What each release fixed

The changelog once had these lists. In the first, *(5)* marks a fix that needs wire format 5.

## Fourth release

Lost data and wrong answers:

- A partition could acknowledge writes in one zone, and be lost with it *(5)*.
- `remove --disk-lost` for nodes that were only cut off made a second owner *(5)*.
- A fenced handle read stale data after a pause that stopped its host's clocks.
- Writes reverted after a recovery from an old disk beside an empty one, after elections that postponed the periodic repair *(5)*, after undetected damage to the start or the end of a log, and with `memory` durability after one crash and one lost disk.
- Coordinators that all started on outdated disks forked the cluster although another node knew better.
- A repeated `WATCH` transaction could crash a node or get a wrong reply. An invalid stored record or batch of an owner log crashed each node that loaded it.
- A request id applied twice after an outage, and a timed one after cluster time had gone back. `request id reused` wrongly said that nothing was applied. An `Update` could commit after its repeat had returned the closure's error.
- Without a token, a plain sequence number skipped and trimmed unread entries of a recreated or restored queue.
- A purge hid writes from `WATCH`, and dropped the request for an expiry event.
- `PERSIST` and `ROAM.SETIDLE` could be undone when a session continued, and the repeat of an acquire removed its idle timeout.
- A transaction with `ROAM.ACQUIRE` committed although one of its reads had failed.
- A record near 4 MiB could become unreadable after a move. A forwarded write that had timed out, or whose node was expelled, could overwrite a later one.
- Cluster time went back after a restart with slow clocks, a leader's pause or a suspend. Fast clocks expired records at a restart although another clock was right, their lead was known *(5)*, or most of their hosts had not rebooted *(5)*. A node that had missed `step-time` gave the old time.
- An acquire whose reply was never sent outlasted its connection and replaced the holder's event *(5)*, an abandoned one fenced its retry, and a refused one fenced the holder during another node's pause. A resent `ATTEMPT` got `FENCED`.
- Slow disks used up grace periods, and a backlog of wills started second ones. Events were repeated after their acknowledgement or without a fault *(5)*, and suspended by a crash *(5)*. An expiry event could name a withdrawn token *(5)*. `ROAM.LOST` lost a notice in a reconnect.
- A closed connection kept running commands, also after a pause of its node. go-redis applied pipelines several times. A refused `EXEC` left its transaction open.
- Only the last `WithLock`, `OnChange` and `OnLost` of a call counted, and a zero `AcquireOption` cancelled `WithGeneration`.
- A draft differed from `Apply`. `roamkv get` omitted the value of a key that once had a queue. Scans showed expired locks. `DETACH` succeeded for a replaced token, and a failed release left its handle on a node outside the cluster. Departures were omitted without a gap, or reported from before the cursor.
- A restore ran idle timeouts before clients could connect *(5)*, continued into a cluster that had been created again, and with `--key` skipped records while cluster time was ahead.
- A restore dropped the sessions that were detached at the backup, and with `memory` durability lost records in a crash of all nodes.
- A backup could continue from a cluster that had been created again.
- An import could make its source evict keys, keep an expired or expiring field, and silently omit an open slot, a cluster's other databases or the keys that a failover hid.
- The MQTT example dropped acknowledged messages, kept replaced connections open, published false wills and omitted true ones, leaked memory, filled topics with ended sessions, passed a clean session's subscriptions on, and ordered connections wrongly across a `step-time`. The gateway counted messages twice, merged ids that differ only after a space or in invalid UTF-8, and could refuse a resent one for ever. Both stopped after one failed `Accept`.

Outages, stalls and memory:

- Restarted coordinators elected no leader if the Raft log was long or one of them stayed down *(5)*. Three nodes stayed down after a pause and a crash. A slow node moved most coordinators into one zone.
- An acquire with a replaced token could get `TRYAGAIN` without a fault, or after a drain, as could a fenced write to a record with 2 MiB of request ids. No grace period ended while the leader's wall clock kept jumping. A copy from a slow voter filled its link with repeated comparisons. A restarted holder whose disk refused writes stayed unready.
- A drain gave up during another node's brief absence, or reported success while partitions needed its node.
- Stale host names, a second host with a member's name, a firewall that drops new connections, a slow link with a large record, and peers that had all changed address each blocked a recovery.
- Long keys or large records blocked partitions, scans and backups. One client's work on a large record stalled its node, and one node's results blocked others' writes.
- A frozen disk stopped a whole node, and a hung certificate file stopped its clients. Without a leader, a step of the wall clock stopped a node *(5)*, and confirmed reads leaked memory.
- An owner log could stay in two zones. With two voters down, a handle stopped although its log worked. A blocked partition or log delayed the wills, purges *(5)* and `/v1/exists` of other records, and a mass expiry delayed scans.
- A failed `WATCH` broke a pooled connection. A long failover outlasted its client lease, stopped at a blocked key, or waited for frozen nodes. An `Update` that read its own key never committed. Small reads of a large hash failed a transaction. `Update` could not shrink a record above a lowered limit. A session without contents missed its idle timeout.
- Pipelined reads, large replies, `KEYS`, `SCAN` and HTTP requests took gigabytes outside the clients' budget. A pause reset a node's memory limit. Requests for a blocked partition filled the memory, and made their node refuse other acquires.
- After a pause, `release` and `locate` denied that idle handles existed, a drain ended them all at once, and notices were minutes late.
- After a backward `step-time`, records never forgot request ids *(5)*. Steady deletes outran the purge *(5)*. A node never freed a disk that its own replicas had filled.
- Working nodes were expelled if all data links broke, if one lost its links to the coordinators, or if its renewals were queued or its link was full *(5)*. A node that received nothing stayed beside a broken link. Nodes of a saturated machine reported isolation.
- A link with heavy packet loss got no relay. A disk with slow reads was never demoted *(5)*, and changes of members delayed other demotions. Copying a partition took time quadratic in its keys *(5)*.
- An old handle learned of a takeover 10 s late if the new holder's process exited. A flood of `ROAM.DEPARTURES` delayed other nodes.
- A crash hung on a blocked standard error, on Linux, and its dump could be cut short. `GODEBUG` traces could block the exit watcher. A node that was cut off said that it was overloaded.

Security and operators' tools:

- A peer whose certificate was revoked during its handshake stayed connected. `RESET` extended the time before authentication. On Linux, any local user could use `roamkv dev`.
- `safe-to-stop` and `drain` counted nodes that were leaving, frozen or without a Raft log. `drain` could leave two copies, or with `--force` succeed for a node that had only been stopped, and `roll` could skip a node. All three stopped the only relay of a broken link. `remove` timed out with long leases.
- The probes passed while a blocked owner log stopped most keys. The status was healthy while a coordinator lacked its log, promised a recovery from lost disks, and named no node or the wrong ones after a missed step of a rotation.
- `import` and `restore --key` exited with 4 after writes, a drained node with a failed disk with 1, and a node whose clock was outside its certificate's validity with 2. `credentials add-ca` exited with 1 after an expiry, although it had succeeded. An interrupted restore could advise a repeat that is refused.
- A high `--token-floor` or a malformed batch made backups useless. One node's setting raised a limit of `roamkv init`, and a space in `--coordinators` kept the cluster from forming. A node without `join` converted its directory when it was upgraded alone.
- A long lease delayed the report of isolation. `UpdateClusterSettings` ignored its context, and `Count` and `Scan` failed at once after a pause.

## Third release

- A broken link expelled working nodes again and again.
- A faulty zone, or any round trip above 10 ms, counted as overload and suspended demotions. An overload delayed the expulsion of a lost machine by 4 s.
- A node that rejoined lost its handles if it was starved of CPU or their partition was unavailable. They now resume at their first use, with no deadline.
- A crash of one voter during a pause of another no longer blocks their partitions until the crashed host returns.
- An acquire that failed could publish its own will, and suppress the holder's will or its continuation. The fix needs format 4.
- A `ROAM.ACQUIRE` whose client had disconnected could fence the handle of its retry.
- Grace periods and the idle timeouts of sessions ran during an outage, so a planned restart of all nodes ended every session.
- A read during the absence of a holder's node made the idle timeout start earlier.
- A request id that was retried through an outage of over 40 s was applied twice. The fix for a cut-off node needs format 4.
- A repeat on another node got `FENCED`, and its first attempt was applied afterwards. The fix needs format 4.
- A request id of the first release returned its result to another write. Such an id now has an unknown outcome until it expires.
- When all nodes drained together, some could wait for the whole `drain_timeout`.
- A drain could give a new key's first write an unknown outcome. The fix needs format 4.
- Scans, counts and backups could reflect a write that never committed, or omit a record whose expiry had just been extended.
  Until the format is raised, they read every record through its owner, and so are slower.
- Three nodes tolerate a crash while one of them is flapping.
- A time daemon's slew can no longer make a replaced handle read stale data. Leases and cluster time run on `CLOCK_MONOTONIC_RAW`.
- A deleted record's idle timeout deleted the key's next value, after `Draft.Delete` or the removal of the last field, or while its token had no handle.
- A deletion, an expiry or a restore took a queue's numbers back under a live token, so its holder skipped and trimmed new entries. The fix needs format 4.
- A full queue made the changes of an acquire fail.
- In `examples/mqtt`, a delayed CONNECT took the live session, and one full queue repeated messages and wills to all subscribers.
- An isolated node fails `ROAM.NOTICES`, `ROAM.LOST`, `ROAM.EVENTS`, `ROAM.DEPARTURES`, `ROAM.LEASE` and `ROAM.NODES` with `TRYAGAIN`, so its front ends fail over in time. Go has `Node.IsolationChanges`.
- A cursor of departures outlasts a restart of its node. Missed departures are reported by an entry with the reason `gap` and no name, which Go's `Departures` also yields for `isolated`. Missed notices get the error `GAP`.
- A crash or a drain beside a slow voter stalled their partitions for as long as it was slow. Its replicas now move as soon as it is demoted.
- A failing subscriber kept its node's events from the others, and a large burst was delivered twice.
- An unacknowledged event cost a write every 15 s. The fix needs format 4.
- In an outage, calls returned seconds after their deadline or cancellation. In an overload, failures now get half of the CPU, so they are far less late, and a backlog of callers with short deadlines takes a third longer to drain.
- Without a password, probes were refused unless they had a loopback `Host` header.
- A crash could dump records and keys to a piped `core_pattern`. The systemd unit did not wait for the clock, and a watcher in a sidecar did not report starvation.
- A changed password file did not apply to clients that authenticated while it was being read.
- A node that was upgraded alone from an incompatible release converted its data directory, and so could not go back.
- An expiring authority was reported as an expiring node certificate, and a no-break space in TOML as `Â`.
- The status counted former voters' copies as records, forgot a dead node after a roll, omitted partitions without a home, and asked for nodes that already ran.
- The status page showed old figures and lookups as current. A lookup now says whether the record exists, and names its nodes during an outage.

## Second release

Lost data and wrong answers:

- A recovery from too few current disks reverted acknowledged writes. It now waits for a disk, or for `roamkv remove NODE --disk-lost`.
- With `disk` durability, two voters in one zone could acknowledge a write without the voter in another.
- After a failed fsync and a restart, a node could lose its whole log.
- One wrong wall clock deleted records and ended locks early.
- A repeated request id could fence a current handle, report an applied write as not applied, or apply an `Update` twice.
- A transaction with over 4 MiB of results was partly applied.
- Some sessions never expired: after a failed takeover, a dropped release or an empty record. A refused acquire restarted the idle expiry, and a cancelled release claimed that it was not applied.
- A coordinator skipped a committed entry that it could not decode.
- An import could evict keys from its source, or silently miss keys after a failover there.
- A backup without `--overwrite` replaced a file that appeared while it ran.

Availability and status:

- Healthy nodes were expelled in an overload, and no leader was elected on slow disks or links.
- A copy of a coordinator caused endless elections, and a node with another's `advertise_address` took its traffic.
- A passing I/O error, a slow disk read, a silent connection, a slow name server or many idle clients could each stall a node.
- An election or a late lease renewal failed a backup, a restore or `roamkv safe-to-stop`. Frequent elections kept a lost copy from being replaced.
- After `Close`, the ports and the data directory could stay in use while the application started a child process.
- A very distant deadline failed a healthy write, and a partly copied certificate file was loaded.
- Nodes with different size limits, or at their memory limit, refused records that they should have served.
- Spaces around a zone made it another zone, and spaces in a `join` list made its addresses unusable.
- The status misreported outages, readiness, refused connections and hot keys, and `roamkv drain` reported success with two copies.
- `MSET`, `DEL` and the like refused a repeated key, and inline commands a word of several quoted parts.

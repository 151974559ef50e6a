// Package roamkv is a clustered key-value store in which each record lives on
// the server that is using it. A server that embeds a [Node] keeps its own
// records in local memory, and can take over any record in the cluster.
//
// # Create a cluster
//
// Nodes authenticate each other with mutual TLS. Create the credentials once,
// copy ca.crt, node.crt and node.key to every server, and keep ca.key elsewhere:
//
//	err := roamkv.CreateCredentials("/etc/roamkv")
//
// Describe each node with a [Config]:
//
//	config := roamkv.Config{
//		Name:           "edge-17",
//		DataDir:        "/var/lib/roamkv",
//		CredentialsDir: "/etc/roamkv",
//		ListenAddress:  "10.0.0.17:7400",
//		Join:           []string{"10.0.0.1:7400", "10.0.0.2:7400", "10.0.0.3:7400"},
//	}
//
// Create the cluster once, on one of its servers, and name its first three
// nodes. A node never does so by itself, because an empty disk could otherwise
// start a second cluster:
//
//	err := roamkv.CreateCluster(config, roamkv.ClusterOptions{
//		Coordinators: []string{"edge-1", "edge-2", "edge-17"},
//	})
//
// Then, at every start of every server, open the node:
//
//	node, err := roamkv.Open(ctx, config)
//	defer node.Close()
//
// Begin main with [EnableExitWatcher], so that the other servers notice a crash
// in milliseconds.
//
// # Own a record
//
// When a device connects, acquire its record. The record moves to this node,
// and every earlier [Handle] for it, on any node, is fenced:
//
//	handle, err := node.Acquire(ctx, "device:42")
//	defer handle.Release(ctx)
//
// Reads now come from local memory, after a round trip that [Config.LeaseReads]
// omits. By default, a write returns once it is on the disks of three nodes:
//
//	session, err := handle.Get(ctx)
//	resumeToken, found := session.Field("resume_token")
//	messageCount, err := handle.Increment(ctx, "messages", 1)
//
// [Node.AcquireAndApply] acquires, reads and writes in one commit.
//
// When the device reconnects elsewhere, the handle's operations fail with
// [ErrFenced], and its Lost channel tells you to close the old connection:
//
//	<-handle.Lost()
//	connection.Close()
//
// A pause or a network fault that is shorter than the grace period does not end
// a handle: its operations wait, and then continue.
//
// # Use a record from anywhere
//
// A Node has the same operations by key. They are linearizable on every node,
// and never take a record away from a handle:
//
//	err := node.SetField(ctx, "device:42", "plan", "premium")
//
// A [Record] is a byte string or a map of fields, with named locks and an
// optional expiry. [Node.Update] makes any change to it atomically:
//
//	err := node.Update(ctx, "device:42", func(session *roamkv.Draft) error {
//		if _, found := session.Field("blocked"); found {
//			return errBlocked
//		}
//		session.SetField("resume_token", token)
//		session.Increment("resumes", 1)
//		return nil
//	})
//
// # Handle errors
//
// Every call honours its context, or [Config.Timeout] if the context has no
// deadline, which an overload can extend. While the process has no CPU to
// spare and thousands of calls fail each second, a failure can return up to
// 20 seconds after the deadline. A cancelled call is not delayed.
// [Handle.Release] and [Handle.Abandon] treat an ended context as one without a deadline.
// During a recovery, a call waits instead of failing at once. Test
// errors with [errors.Is]:
//
//   - [ErrUnavailable]: the operation was not applied. Retry it.
//   - [ErrOutcomeUnknown]: it may have been applied. Retry it with the same
//     [WithRequestID], unless the error is also [ErrRequestIDExpired].
//   - [ErrFenced]: it was not applied, and the handle is no longer usable.
//
// Any other error means that the operation was rejected and not applied.
//
// # Stop a node
//
// [Node.Drain] hands the node's roles to other nodes while it keeps serving,
// so that no request stalls. [Node.Close] without Drain is as safe as a crash:
// no acknowledged write is lost, but some records stall for about half a second.
package roamkv

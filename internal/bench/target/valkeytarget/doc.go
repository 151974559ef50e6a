// Package valkeytarget benchmarks Valkey Cluster, version 9 or later. It runs
// valkey-server from PATH, with mutual TLS on every connection. Each server shares
// the faults of a node, and the nodes that events name get primaries first.
//
// A takeover with its first write is one function call. A fenced write is HSETEX FXX
// or HINCRBY on a field named after the token, or a function for locks and deletion.
// A read is HMGET at the primary. Calls that wait for a connection share a pipeline.
//
// Disk durability is "appendfsync always" with WAITAOF 1 1. Memory durability is
// WAIT 1, with "appendfsync everysec" if the workload has faults.
//
// These are the values of --target-option, with their defaults:
//
//	shards             disk: one per 25,000 ops/s; memory: one, plus one per 75,000;
//	                   at least 3 with faults, and at most two servers for each node
//	replicas           1, or 2 with faults and at least 5 nodes
//	node-timeout       15s, or 1s with faults
//	read-connections   1 for each worker and shard
//	write-connections  1 for each worker and shard
//	batch              1024 calls in a pipeline at most
//	batch-interval     0s between two pipelines at least
//	io-threads         1
//	native             true; false uses functions for all writes
package valkeytarget

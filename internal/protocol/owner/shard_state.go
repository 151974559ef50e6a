package owner

import (
	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// shardState is what all parts of a shard share.
type shardState struct {
	config     Config
	self       clustermap.Incarnation
	clusterMap *clustermap.Map
	// hasFullMember is set if any member of clusterMap has a full disk.
	hasFullMember bool
	host          Host
	shared        *Shared
	// now is the time at which the current call into the shard began.
	now clock.Instant

	// closedTime is the latest argument of CloseTime, in Unix milliseconds.
	closedTime int64

	stats Stats
	// lastSerial numbers lookups, forwarded batches and confirmations.
	lastSerial uint64
	// scratch is the buffer of each encoding.
	scratch []byte
	// outgoing is reused, because a message passed to Send escapes.
	outgoing struct {
		request        lookup.Request
		handover       lookup.Handover
		transferAnswer lookup.TransferAnswer
	}
}

// findPartition returns the placement of key in the installed map.
func (n *shardState) findPartition(key string) *clustermap.Partition {
	return n.clusterMap.Partitions[n.clusterMap.HashKey(key)]
}

// isCurrentTerm reports whether the present home of key issued sequence.
func (n *shardState) isCurrentTerm(key string, sequence uint64) bool {
	return n.clusterMap.Settings.GetTerm(sequence) == n.findPartition(key).HomeTerm
}

func (n *shardState) allocateID() uint64 {
	if n.lastSerial++; n.clusterMap.GetFormatVersion() < PartitionOrderVersion {
		n.lastSerial = n.shared.lastFormat5Serial.Add(1)
	}
	return n.config.Shard.MakeID(n.lastSerial)
}

func (n *shardState) sendToHome(message *lookup.Request) {
	if partition := n.findPartition(message.Key); partition.Home != 0 {
		sent := &n.outgoing.request
		*sent = *message
		sent.Term = partition.HomeTerm
		n.host.Send(partition.Home, sent)
		sent.Batch = lookup.Batch{}
	}
}

// lacksQuorum reports whether the map shows that the voters of key cannot commit.
func (n *shardState) lacksQuorum(key string) bool {
	return n.host.GetTimeline().LacksQuorum(n.clusterMap.HashKey(key))
}

func (n *shardState) getName(incarnation clustermap.Incarnation) string {
	if member := n.clusterMap.FindMember(incarnation); member != nil {
		return member.Name
	}
	return ""
}

// isPartitionAvailable reports whether the maps show no outage of the partition of key.
func (n *shardState) isPartitionAvailable(key string) bool {
	return n.host.GetTimeline().GetAcquirableSince(n.clusterMap.HashKey(key)) != presence.Never
}

// isSlow reports whether current shows this node as demoted for its round trips (D2).
func (n *shardState) isSlow(current *clustermap.Map) bool {
	member := current.FindMember(n.self)
	return member != nil && member.Demotion.Has(clustermap.Slow)
}

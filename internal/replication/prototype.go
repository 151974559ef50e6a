package replication

import (
	"os"
	"slices"

	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/wire"
)

// These prototypes have the steady-state traffic of two other designs, and none
// of their recovery. They lose data in a crash, and exist only to be measured.
var (
	prototype = os.Getenv("X_DESIGN")
	asksAll   = os.Getenv("X_HEDGE") == "0"
)

func (c *Client) transmitPrototype(write *request) bool {
	if prototype == "" || write.kind != writeKind {
		return false
	}
	members := c.clusterMap.Members
	var quorum, background []clustermap.Incarnation
	if prototype == "log" {
		// The owner and one fixed peer are the log's majority. The voters are written behind.
		index := slices.IndexFunc(members, func(member clustermap.Member) bool { return member.Incarnation == c.self })
		quorum = append(quorum, c.self, members[index^1].Incarnation)
		for _, seat := range c.getConfiguration(write).Voters {
			background = append(background, seat.Incarnation)
		}
	} else {
		// A quarter of the nodes are voters.
		first := int(write.partition) % (len(members) / 12) * 3
		quorum = append(quorum, members[first].Incarnation, members[first+1].Incarnation)
		background = append(background, members[first+2].Incarnation)
	}
	message := c.makeMessage(write)
	for _, target := range quorum {
		c.sender.Send(target, wire.DataLane, message)
	}
	c.writeRequest.IsSpare = true
	for _, target := range background {
		c.sender.Send(target, wire.BackgroundLane, message)
	}
	return true
}

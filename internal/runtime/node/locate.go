package node

import (
	"context"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// Location is an clientapi.Location with nodes by name. roamkv.Location
// documents the fields.
type Location struct {
	Partition   int
	Home        string
	Owner       string
	Sequence    uint64
	Replicas    []string
	Holder      string
	Token       uint64
	AcquiredAt  time.Time
	RecordBytes int
}

// Locate asks the home of key for its owner, and that for its handle. It neither moves nor creates the record.
func (n *Node) Locate(ctx context.Context, key string) (Location, error) {
	request := owner.Request{Key: key, Payload: &owner.Locate{}}
	if err := n.Execute(ctx, &request); err != nil {
		return Location{}, err
	}
	return n.ResolveLocation(request.AsLocate().Location), nil
}

// ResolveLocation names the nodes in the result of a Locate request. A node
// that has since been expelled has the name "".
func (n *Node) ResolveLocation(location clientapi.Location) Location {
	current := n.core.Map()
	findName := func(incarnation clustermap.Incarnation) string {
		if member := current.FindMember(incarnation); member != nil {
			return member.Name
		}
		return ""
	}
	resolved := Location{
		Partition:   int(location.Partition),
		Home:        findName(location.Home),
		Owner:       findName(location.Owner),
		Sequence:    location.Sequence,
		RecordBytes: location.RecordBytes,
	}
	if location.Token != 0 && resolved.Owner != "" {
		resolved.Holder, resolved.Token = resolved.Owner, location.Token
	}
	if resolved.Token != 0 && location.AcquiredAt != 0 {
		resolved.AcquiredAt = time.Unix(int64(location.AcquiredAt), 0).UTC()
	}
	for _, voter := range current.Partitions[location.Partition].Voters {
		resolved.Replicas = append(resolved.Replicas, voter.Name)
	}
	return resolved
}

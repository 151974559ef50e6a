package monitor

import (
	"context"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/query"
)

const (
	// raftIDTopic is answered with the ID under which the node can vote, or 0.
	raftIDTopic        query.Topic = "raft_id"
	raftIDQueryTimeout             = 2 * time.Second
)

// coordinatorProcess is one incarnation of a Raft voter.
type coordinatorProcess struct {
	raftID      uint64
	incarnation clustermap.Incarnation
}

func (r *Reporter) getRaftID() uint64 {
	if status := r.source.Core.Status(); status.LogError == nil && status.FatalError == nil {
		return status.RaftID
	}
	return 0
}

// ListUnconfirmedCoordinators names the Raft voters that are members of current, but may lack
// their logs (M6). It asks each incarnation until that has confirmed its log.
func (r *Reporter) ListUnconfirmedCoordinators(current *clustermap.Map, coordinators []clustermap.Coordinator) (names []string) {
	cached := r.confirmedCoordinators.Load()
	var confirmed []coordinatorProcess
	pending, request := map[string]clustermap.Coordinator{}, query.Request{Topic: raftIDTopic}
	for _, coordinator := range coordinators {
		member := current.FindMemberByName(coordinator.Name)
		if member == nil || !coordinator.IsRaftVoter {
			continue
		}
		switch process := (coordinatorProcess{coordinator.ID, member.Incarnation}); {
		case member.Name == r.source.Name:
			if r.getRaftID() != coordinator.ID {
				names = append(names, member.Name)
			}
		case cached != nil && slices.Contains(*cached, process):
			confirmed = append(confirmed, process)
		default:
			pending[member.Address], request.Addresses = coordinator, append(request.Addresses, member.Address)
		}
	}
	if len(pending) == 0 {
		return names
	}
	ctx, cancel := context.WithTimeout(context.Background(), raftIDQueryTimeout)
	defer cancel()
	bodies := r.source.Queries.CollectReplies(ctx, request)
	raftIDs := query.DecodeReplies[uint64](bodies)
	for _, address := range request.Addresses {
		coordinator := pending[address]
		if raftID := raftIDs[address]; raftID != nil && *raftID == coordinator.ID {
			confirmed = append(confirmed, coordinatorProcess{coordinator.ID, current.FindMemberByName(coordinator.Name).Incarnation})
		} else {
			names = append(names, coordinator.Name)
		}
	}
	r.confirmedCoordinators.Store(&confirmed)
	return names
}

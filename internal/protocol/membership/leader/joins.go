package leader

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// zoneRefusalLeases is for how many lease durations a join without a zone waits for a
// member on its host before it fails.
const zoneRefusalLeases = 8

// maxLeftTokens bounds leaseTable.leftTokens.
const maxLeftTokens = 256

// joiner is a node that waits to be added to the map. Its times are in lease table time.
type joiner struct {
	request                   messages.JoinRequest
	firstHeardAt, lastHeardAt time.Duration
	isDuplicate, lacksZone    bool
}

func (l *Leader) handleJoinRequest(fromAddress string, request *messages.JoinRequest) {
	if errors.Join(member.ValidateName("Name", request.Name), member.ValidateName("Zone", request.Zone), member.ValidateName("Address", request.Address)) != nil {
		return
	}
	holder := l.getMap().FindMemberByName(request.Name)
	if holder != nil && l.coordinator.State.Tokens[holder.Incarnation] == request.Token {
		l.acceptJoin(fromAddress, holder.Incarnation)
		return
	}
	// M7: a delayed request would make a process a member again, and perhaps a voter, after it has left.
	if slices.Contains(l.leases.leftTokens, request.Token) {
		return
	}
	if request.IsEphemeral && l.isStableName(request.Name) {
		l.member.Host.Send(fromAddress, &messages.JoinReply{Token: request.Token, IsStableName: true})
		return
	}
	// M7: if a cluster of one node could grow, its old disk could run beside it.
	if l.member.GetRegistry().ExcludesNode(request.Name) {
		l.member.Host.Send(fromAddress, &messages.JoinReply{Token: request.Token})
		return
	}
	l.recordLeaderlessEpoch(request.LeaderlessEpoch)
	waiting := l.joiners[request.Name]
	if waiting == nil && len(l.joiners) >= l.member.Config.MaxMembers {
		return
	}
	if waiting == nil || waiting.request != *request {
		waiting = &joiner{request: *request, firstHeardAt: l.getTableTime()}
		l.joiners[request.Name] = waiting
	}
	waiting.lastHeardAt = l.getTableTime()
	reply := &messages.JoinReply{Token: request.Token, Epoch: l.getMap().Epoch}
	reply.RequiresZone = waiting.lacksZone && waiting.lastHeardAt-waiting.firstHeardAt > zoneRefusalLeases*l.getLeaseDuration()
	if holder != nil && l.hasKeptRenewing(holder.Incarnation, waiting.firstHeardAt) {
		reply.HolderAddress = holder.Address
		if !waiting.isDuplicate {
			l.member.Logger.Warn("a second process claims the name of a member", "name", request.Name, "address", request.Address, "member_address", holder.Address)
		}
		waiting.isDuplicate = true
	}
	l.member.Host.Send(fromAddress, reply)
}

// recordLeftToken remembers the join token of a member that has relinquished its lease, and so never joins with it again.
func (l *Leader) recordLeftToken(incarnation clustermap.Incarnation) {
	if token := l.coordinator.State.Tokens[incarnation]; !slices.Contains(l.leases.leftTokens, token) {
		l.leases.leftTokens = append(l.leases.leftTokens[max(0, len(l.leases.leftTokens)+1-maxLeftTokens):], token)
	}
}

// hasKeptRenewing reports whether a member has renewed so long after since that
// its process must have been running then.
func (l *Leader) hasKeptRenewing(incarnation clustermap.Incarnation, since time.Duration) bool {
	return l.isRenewing(incarnation) && l.leases.members[incarnation].renewedAt > since+member.NameConflictLeases*l.getLeaseDuration()
}

// acceptJoin tells a member its incarnation. In a large cluster the member
// fetches its first map from a random peer, to reduce the leader's load.
func (l *Leader) acceptJoin(address string, incarnation clustermap.Incarnation) {
	config, current := &l.member.Config, l.getMap()
	reply := &messages.JoinReply{Token: l.coordinator.State.Tokens[incarnation], Incarnation: incarnation, Epoch: current.Epoch}
	if len(current.Members) > 2*config.FanOut {
		if source := &current.Members[config.Random.IntN(len(current.Members))]; l.isResponsive(source) {
			reply.MapSource = source.Address
		}
	}
	l.member.Host.Send(address, reply)
}

// listJoiners returns the nodes that may join now, sorted by name. A join never
// evicts the holder of its name or address (M7).
func (l *Leader) listJoiners() []placement.Joiner {
	if len(l.joiners) == 0 || l.awaitsFirstRenewals() {
		return nil
	}
	current, now := l.getMap(), l.getTableTime()
	capacity := l.member.Config.MaxMembers - len(current.Members)
	isHeld := make(map[string]bool, len(current.Members))
	isAddressHeld := make(map[string]bool, len(current.Members))
	for _, member := range current.Members {
		isHeld[member.Name], isAddressHeld[member.Address] = true, true
	}
	var joiners []placement.Joiner
	zones := l.collectZones()
	for _, name := range slices.Sorted(maps.Keys(l.joiners)) {
		waiting := l.joiners[name]
		waiting.lacksZone = !zones.admitsJoin(&waiting.request)
		isEligible := !waiting.lacksZone && !waiting.request.IsWaiting && !isHeld[name] && !isAddressHeld[waiting.request.Address] && waiting.request.MaxFormatVersion >= current.GetFormatVersion()
		switch {
		case now-waiting.lastHeardAt > l.getLeaseDuration():
			delete(l.joiners, name)
		case waiting.request.IsEphemeral && l.isStableName(name):
			delete(l.joiners, name) // A stable node has had the name since the request.
		case isEligible && l.mayRejoin(name) && len(joiners) < capacity:
			isAddressHeld[waiting.request.Address] = true
			if !waiting.request.IsEphemeral {
				zones.known[waiting.request.Zone] = true
			}
			joiners = append(joiners, placement.Joiner{
				Name: name, Zone: waiting.request.Zone, Address: waiting.request.Address,
				Process: waiting.request.Process, DiskEpoch: waiting.request.DiskEpoch, Demotion: l.getJoinerDemotion(&waiting.request),
				IsEphemeral: waiting.request.IsEphemeral,
			})
		}
	}
	return joiners
}

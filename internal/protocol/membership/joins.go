package membership

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// nameConflictLeases is for how many lease durations the holder of a name must
// keep renewing before a join under that name fails (M7).
const nameConflictLeases = 2

// zoneRefusalLeases is for how many lease durations a join without a zone waits for a
// member on its host before it fails.
const zoneRefusalLeases = 8

// joiner is a node that waits to be added to the map. Its times are in lease table time.
type joiner struct {
	request                   joinRequest
	firstHeardAt, lastHeardAt time.Duration
	isDuplicate, lacksZone    bool
}

func (d *leader) handleJoinRequest(fromAddress string, request *joinRequest) {
	if errors.Join(validateName("Name", request.Name), validateName("Zone", request.Zone), validateName("Address", request.Address)) != nil {
		return
	}
	holder := d.getMap().FindMemberByName(request.Name)
	if holder != nil && d.coordinator.state.Tokens[holder.Incarnation] == request.Token {
		d.acceptJoin(fromAddress, holder.Incarnation)
		return
	}
	// M7: if a cluster of one node could grow, its old disk could run beside it.
	if d.layer.discovery.registry.excludesNode(request.Name) {
		d.layer.host.Send(fromAddress, &joinReply{Token: request.Token})
		return
	}
	waiting := d.joiners[request.Name]
	if waiting == nil && len(d.joiners) >= d.layer.config.MaxMembers {
		return
	}
	if waiting == nil || waiting.request != *request {
		waiting = &joiner{request: *request, firstHeardAt: d.getTableTime()}
		d.joiners[request.Name] = waiting
	}
	waiting.lastHeardAt = d.getTableTime()
	reply := &joinReply{Token: request.Token, Epoch: d.getMap().Epoch}
	reply.RequiresZone = waiting.lacksZone && waiting.lastHeardAt-waiting.firstHeardAt > zoneRefusalLeases*d.getLeaseDuration()
	if holder != nil && d.hasKeptRenewing(holder.Incarnation, waiting.firstHeardAt) {
		reply.HolderAddress = holder.Address
		if !waiting.isDuplicate {
			d.layer.logger.Warn("a second process claims the name of a member", "name", request.Name, "address", request.Address, "member_address", holder.Address)
		}
		waiting.isDuplicate = true
	}
	d.layer.host.Send(fromAddress, reply)
}

// hasKeptRenewing reports whether a member has renewed so long after since that
// its process must have been running then.
func (d *leader) hasKeptRenewing(incarnation clustermap.Incarnation, since time.Duration) bool {
	return d.isRenewing(incarnation) && d.leases.members[incarnation].renewedAt > since+nameConflictLeases*d.getLeaseDuration()
}

// acceptJoin tells a member its incarnation. In a large cluster the member
// fetches its first map from a random peer, to reduce the leader's load.
func (d *leader) acceptJoin(address string, incarnation clustermap.Incarnation) {
	config, current := &d.layer.config, d.getMap()
	reply := &joinReply{Token: d.coordinator.state.Tokens[incarnation], Incarnation: incarnation, Epoch: current.Epoch}
	if len(current.Members) > 2*config.FanOut {
		if source := &current.Members[config.Random.IntN(len(current.Members))]; d.isResponsive(source) {
			reply.MapSource = source.Address
		}
	}
	d.layer.host.Send(address, reply)
}

// listJoiners returns the nodes that may join now, sorted by name. A join never
// evicts the holder of its name or address (M7).
func (d *leader) listJoiners() []placement.Joiner {
	if len(d.joiners) == 0 {
		return nil
	}
	current, now := d.getMap(), d.getTableTime()
	capacity := d.layer.config.MaxMembers - len(current.Members)
	isHeld := make(map[string]bool, len(current.Members))
	isAddressHeld := make(map[string]bool, len(current.Members))
	for _, member := range current.Members {
		isHeld[member.Name], isAddressHeld[member.Address] = true, true
	}
	var joiners []placement.Joiner
	zones := d.collectZones()
	for _, name := range slices.Sorted(maps.Keys(d.joiners)) {
		waiting := d.joiners[name]
		waiting.lacksZone = !zones.admitsJoin(&waiting.request)
		isEligible := !waiting.lacksZone && !waiting.request.IsWaiting && !isHeld[name] && !isAddressHeld[waiting.request.Address] && waiting.request.MaxFormatVersion >= current.GetFormatVersion()
		if now-waiting.lastHeardAt > d.getLeaseDuration() {
			delete(d.joiners, name)
		} else if isEligible && d.mayRejoin(name) && len(joiners) < capacity {
			isAddressHeld[waiting.request.Address] = true
			zones.known[waiting.request.Zone] = true
			joiners = append(joiners, placement.Joiner{
				Name: name, Zone: waiting.request.Zone, Address: waiting.request.Address,
				Process: waiting.request.Process, Demotion: d.getJoinerDemotion(&waiting.request),
			})
		}
	}
	return joiners
}

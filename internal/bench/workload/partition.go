package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// GetLossFraction returns the share of the frames that a partition drops between one of
// its nodes and peer: of those to peer if isOutbound is set, and else of those from it.
func (e *Event) GetLossFraction(peer int, isOutbound bool) float64 {
	isOtherSide := !e.HasNode(peer) && (len(e.Peers) == 0 || slices.Contains(e.Peers, peer))
	if !isOtherSide || isOutbound && e.InboundOnly || !isOutbound && e.OneWay {
		return 0
	}
	return cmp.Or(e.LossFraction, 1)
}

// IsolatesNodes reports whether the event is a partition that leaves no path to its nodes, or none from them.
func (e *Event) IsolatesNodes() bool {
	return e.Action == Partition && len(e.Peers) == 0 && cmp.Or(e.LossFraction, 1) == 1
}

func (w *Workload) validatePartition(index int) error {
	event := &w.Events[index]
	if event.OneWay && event.InboundOnly {
		return errors.New("one_way cannot be combined with inbound_only")
	}
	for position, peer := range event.Peers {
		if err := checkRange(fmt.Sprintf("peers[%d]", position), peer, 0, w.CountAllNodes()-1); err != nil {
			return err
		}
		if event.HasNode(peer) {
			return fmt.Errorf("node %d is on both sides of the partition", peer)
		}
	}
	return checkRange("loss_fraction", event.LossFraction, 0, 1)
}

// expandZones replaces the zones of an event by their nodes, without those that events add.
func (w *Workload) expandZones(index int) error {
	expand := func(name string, zones, nodes *[]int) error {
		for position, zone := range *zones {
			if err := checkRange(fmt.Sprintf("%s[%d]", name, position), zone, 0, w.CountZones()-1); err != nil {
				return err
			}
			for node := zone * w.NodesPerZone; node < min(w.Nodes, (zone+1)*w.NodesPerZone); node++ {
				*nodes = append(*nodes, node)
			}
		}
		*zones = nil
		return nil
	}
	event := &w.Events[index]
	return errors.Join(expand("zones", &event.Zones, &event.Nodes), expand("peer_zones", &event.PeerZones, &event.Peers))
}

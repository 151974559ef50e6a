package admin

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// Placement is what the map says about a key. Unlike a Location, it is known during an outage.
type Placement struct {
	Partition int    `json:"partition"`
	Home      string `json:"home"`
	// Replicas have copied the partition. Substitutes are its other voters, and have only the writes since they became one.
	Replicas    []string `json:"replicas"`
	Substitutes []string `json:"substitutes"`
	// Down names those of the home, the replicas and the substitutes that are not running members.
	Down []string `json:"down"`
	// Advice says how to end each of the partition's waits for a node.
	Advice []string `json:"advice"`
}

// String names the nodes on which the key depends.
func (p Placement) String() string {
	text := fmt.Sprintf("partition %d has the home %q and the replicas %q; not running: %q", p.Partition, p.Home, p.Replicas, p.Down)
	if len(p.Substitutes) > 0 {
		text += fmt.Sprintf("; substitutes, which have only recent writes: %q", p.Substitutes)
	}
	return strings.Join(append([]string{text}, p.Advice...), "; ")
}

func (s *Server) findPlacement(request *http.Request) (key string, placement Placement, err error) {
	if key, _, err = parseKeyQuery(request); err != nil {
		return "", placement, err
	}
	view := s.monitor.GetClusterView()
	if view.Map == nil {
		return "", placement, newError(CodeUnavailable, "node %q has not joined its cluster", s.node.Name())
	}
	id := view.Map.HashKey(key)
	placement = Placement{Partition: int(id), Replicas: []string{}, Substitutes: []string{}, Down: []string{}, Advice: []string{}}
	if home := view.Map.FindMember(view.Map.Partitions[id].Home); home != nil {
		placement.Home = home.Name
	}
	for _, voter := range view.Map.Partitions[id].GetCopiedSet() {
		placement.Replicas = append(placement.Replicas, voter.Name)
	}
	for voter := range view.Map.Partitions[id].ListReplicas() {
		if !slices.Contains(placement.Replicas, voter.Name) && !slices.Contains(placement.Substitutes, voter.Name) {
			placement.Substitutes = append(placement.Substitutes, voter.Name)
		}
	}
	for _, name := range slices.Concat([]string{placement.Home}, placement.Replicas, placement.Substitutes) {
		if name != "" && !view.IsRunning(name) && !slices.Contains(placement.Down, name) {
			placement.Down = append(placement.Down, name)
		}
	}
	for _, waiting := range view.Health.Waiting {
		if slices.Contains(waiting.Partitions, id) || waiting.Logs > 0 { // An owner log can have any key.
			placement.Advice = append(placement.Advice, waiting.Advice)
		}
	}
	return key, placement, nil
}

func (s *Server) getPlacement(request *http.Request) (any, error) {
	_, placement, err := s.findPlacement(request)
	return placement, err
}

// addPlacement explains why the key of request is unavailable.
func (s *Server) addPlacement(request *http.Request, err error) error {
	if !errors.Is(err, roamkv.ErrUnavailable) {
		return err
	}
	if _, placement, placementErr := s.findPlacement(request); placementErr == nil {
		return fmt.Errorf("%w; %v", err, placement)
	}
	return err
}

// checkExistence scans the voters, because a read could move the record.
func (s *Server) checkExistence(request *http.Request) (any, error) {
	key, placement, err := s.findPlacement(request)
	if err == nil && s.monitor.GetClusterView().Health.BlockedLogs > 0 {
		// No barrier can pass, but the key's home knows whether that log can have a write of it (L10).
		read := node.Request{Key: key, Payload: &node.Execute{Step: node.Step{Operations: []record.Operation{record.GetType()}}, KeepsOwner: true}}
		if err := s.store.Execute(request.Context(), &read); err != nil {
			return nil, err
		}
		return map[string]bool{"exists": read.GetResults()[0].Found}, nil
	}
	if err == nil {
		err = s.store.BeginPartitionScan(request.Context(), clustermap.PartitionID(placement.Partition))
	}
	var page node.ScanPage
	for err == nil && len(page.Entries) == 0 && !page.Done {
		page, err = s.store.Scan(request.Context(), clustermap.PartitionID(placement.Partition), page.NextKey, node.ScanOptions{Prefix: key})
	}
	return map[string]bool{"exists": slices.ContainsFunc(page.Entries, func(entry node.ScanEntry) bool { return entry.Key == key })}, err
}

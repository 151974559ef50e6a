package membership

import (
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// A declaration of a lost disk that can lose acknowledged writes takes effect only if the operator
// accepts that, and the map then records the loss until an operator acknowledges it (M22). The leader,
// or the node on the empty disk, ignores any other. The caller explains that from its own map.

// DeclarationRisk is what a declaration of one lost disk risks, as far as this node knows.
type DeclarationRisk struct {
	// Possible needs clientapi.AcceptDataLoss. IfDiskIsOld also has what keeps only one restarted disk.
	Possible, IfDiskIsOld clustermap.DataLoss
	// HasMap is false if only the risk for the coordinators' log is known.
	HasMap bool
}

// AssessDeclaration returns the risk of declaring the disk of the named node lost.
func (l *Layer) AssessDeclaration(name string) (risk DeclarationRisk) {
	l.now = l.host.Now()
	current := l.maps.current
	if risk.HasMap = current != nil; risk.HasMap && isDeclarable(current, &removalRequest{Name: name, LastIncarnation: current.LastIncarnation}) {
		risk.Possible = current.AssessDeclaration([]string{name}, clustermap.LossPossible)
		risk.IfDiskIsOld = current.AssessDeclaration([]string{name}, clustermap.LossIfDiskIsOld)
	}
	risk.Possible.HasCoordinatorLog = !l.hasLeader() && slices.Contains(l.listEmptyCoordinators(), name)
	return risk
}

// checkDataLoss returns the refusal of a declaration that can lose writes, unless request accepts that.
func (l *Layer) checkDataLoss(request *removalRequest) error {
	if !request.DiskLost || request.AcceptsDataLoss {
		return nil
	}
	if loss := l.AssessDeclaration(request.Name).Possible; !loss.IsZero() {
		return fmt.Errorf("%w: declaring the disk of %q lost can lose %s; start the node with its latest data directory, "+
			"or if that is gone for good, repeat the command with --accept-data-loss", clientapi.ErrDataLoss, request.Name, loss)
	}
	return nil
}

// isDeclarable reports whether current has replicas of the node of request that a declaration would mark.
func isDeclarable(current *clustermap.Map, request *removalRequest) bool {
	hasReplica, hasReturned := inspectReplicas(current, request)
	return hasReplica && !hasReturned && (current.FindMemberByName(request.Name) == nil || placement.BlocksRecovery(current, request.Name))
}

// listLostDisks returns the names of the nodes whose disks the map should mark as lost. It assesses each
// declaration together with the earlier ones, which the same change of the map applies.
func (d *leader) listLostDisks() (names []string) {
	d.expireRemovals()
	var loss clustermap.DataLoss
	for index := range d.removals {
		request, wait := &d.removals[index].request, &d.removals[index].contactWait
		if !request.DiskLost || slices.Contains(names, request.Name) || !isDeclarable(d.getMap(), request) || !d.hasLostContact(request.Name, wait) {
			continue
		}
		extended := append(slices.Clip(names), request.Name)
		if extendedLoss := d.getMap().AssessDeclaration(extended, clustermap.LossPossible); extendedLoss == loss || request.AcceptsDataLoss {
			names, loss = extended, extendedLoss
		}
	}
	if !loss.IsZero() {
		d.layer.logger.Warn("an operator has accepted the loss of data", "nodes", names, "loss", loss.String())
		d.settings.unrecordedLoss = d.settings.unrecordedLoss.Add(loss)
	}
	return names
}

// updateDataLoss removes an acknowledged loss from next, and adds a new one. In format 5, only this leader remembers that.
func (d *leader) updateDataLoss(next *clustermap.Settings) {
	plan, current := &d.settings, d.getMap()
	if !current.RecordsDataLoss() {
		return
	}
	if next.DataLoss.Epoch == plan.acknowledgedLossEpoch {
		next.DataLoss = clustermap.DataLoss{}
	}
	if !current.Settings.DataLoss.HasCoordinatorLog && d.coordinator.hasDeclaredVoter() {
		plan.unrecordedLoss.HasCoordinatorLog = true
	}
	if !plan.unrecordedLoss.IsZero() {
		next.DataLoss = next.DataLoss.Add(plan.unrecordedLoss)
		next.DataLoss.Epoch, plan.unrecordedLoss = current.Epoch+1, clustermap.DataLoss{}
	}
	if !next.DataLoss.IsZero() && (next.DataLoss.Time == 0 || next.DataLoss.Epoch > current.Epoch) && d.time.GetCurrent().IsSynchronized() {
		next.DataLoss.Time = d.time.GetCurrent().UnixMilli()
	}
}

// hasUnrecordedDeclaration is true from the declaration of this coordinator's own disk until a map has recorded that.
func (l *Layer) hasUnrecordedDeclaration() bool {
	return l.member.isDiskLost && !l.member.isLossRecorded
}

// hasDeclaredVoter reports whether hasUnrecordedDeclaration is true of a running coordinator. Every
// majority after such a recovery includes one, so its first leader hears of it.
func (c *coordinator) hasDeclaredVoter() bool {
	return c.layer.hasUnrecordedDeclaration() || slices.ContainsFunc(c.state.Coordinators.Current, func(entry clustermap.Coordinator) bool {
		known := c.peers[entry.ID]
		return known.isDiskLost && known.wasHeardWithin(c.layer.now.Monotonic, c.layer.config.ElectionTimeout)
	})
}

package member

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

func (m *Member) recordEmptyDisk(message *messages.DiscoveryMessage) {
	if message.AwaitsDeclaration {
		m.discovery.emptyUntil[message.Name] = m.Now.Monotonic + m.Config.RemovalTimeout
	} else {
		delete(m.discovery.emptyUntil, message.Name)
	}
}

// ListEmptyCoordinators names the coordinators whose empty disks await a declaration (M6).
func (m *Member) ListEmptyCoordinators() (names []string) {
	for _, name := range m.discovery.registry.Coordinators.ListNames() {
		if until, found := m.discovery.emptyUntil[name]; found && m.Now.Monotonic < until || name == m.Config.Name && m.awaitsDeclaration() {
			names = append(names, name)
		}
	}
	return names
}

// sendDeclaration passes a declaration about a coordinator to all of them, if there
// is no leader to commit it.
func (m *Member) sendDeclaration(request *messages.RemovalRequest) {
	coordinators := m.discovery.registry.Coordinators
	if coordinators.FindByName(request.Name) != nil && request.DiskLost && !m.HasLeader() {
		for index := range coordinators {
			m.SendToCoordinator(&coordinators[index], request)
		}
	}
}

// AcceptDeclaration reports whether request declares the loss of this node's own
// disk, for which the coordinators wait.
func (m *Member) AcceptDeclaration(fromAddress string, request *messages.RemovalRequest) bool {
	if !request.DiskLost || request.Name != m.Config.Name {
		return false
	}
	if m.awaitsDeclaration() && request.AcceptsDataLoss {
		m.state.isDiskLost = true
	}
	if m.state.isDiskLost && m.state.incarnation == 0 {
		m.Host.Send(fromAddress, &messages.RemovalReply{ID: request.ID})
		return true
	}
	return false
}

// repeatDeclaration passes an accepted declaration to the leader, for as long as
// partitions wait for it (R8).
func (m *Member) repeatDeclaration() {
	if m.state.isDiskLost && len(m.removals) == 0 && m.maps.current != nil && placement.BlocksRecovery(m.maps.current, m.Config.Name) {
		m.RemoveNode(m.Config.Name, clientapi.AcceptDataLoss, func(error) {})
	}
}

// AnswerDeclarationQuery echoes a recovering coordinator's query while the operator's removal is pending (M19).
func (m *Member) AnswerDeclarationQuery(fromAddress string, message *messages.CoordinatorMessage) {
	isPending := slices.ContainsFunc(m.removals, func(removal pendingRemoval) bool {
		return removal.request.DiskLost && removal.request.Name == string(message.Payload)
	})
	if isPending {
		m.Host.Send(fromAddress, &messages.CoordinatorMessage{To: message.From, Starts: message.Starts, PayloadKind: messages.DeclarationPayload, Payload: message.Payload})
	}
}

func (m *Member) awaitsDeclaration() bool {
	return m.coordinator != nil && m.coordinator.AwaitsDeclaration()
}

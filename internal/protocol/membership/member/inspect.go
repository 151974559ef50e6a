package member

import (
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// GetSyncReports returns the reports that renewals repeat.
func (m *Member) GetSyncReports() []messages.SyncReport { return m.state.reports }

package membership

import (
	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// This file exports what the simulator's rule checks read.

//nolint:revive // Each is documented in its own package.
type (
	LogSummary         = coordinator.LogSummary
	JoinRequest        = messages.JoinRequest
	LeaseRequest       = messages.LeaseRequest
	LeaseReply         = messages.LeaseReply
	CoordinatorMessage = messages.CoordinatorMessage
	ContactMessage     = messages.ContactMessage
	ExitNotice         = messages.ExitNotice
	Start              = messages.Start
	StartVector        = messages.StartVector
)

//nolint:revive // Likewise.
var (
	SummarizeLog    = coordinator.SummarizeLog
	SummarizeReport = coordinator.SummarizeReport
)

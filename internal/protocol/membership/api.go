package membership

import (
	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// This file is what the other layers may use of the roles' packages, which they do not import.

//nolint:revive // Each is documented in its own package.
type (
	Config             = member.Config
	CoordinatorContact = member.CoordinatorContact
	DeclarationRisk    = member.DeclarationRisk
	ExitPlan           = member.ExitPlan
	Host               = member.Host
	Log                = member.Log
	LogWrite           = member.LogWrite
	LogWriter          = member.LogWriter
	SettingsRequest    = messages.SettingsRequest
	Stats              = member.Stats
)

//nolint:revive // Likewise.
const (
	JoinReplyKind   = messages.JoinReplyKind
	JoinRequestKind = messages.JoinRequestKind
)

//nolint:revive // Likewise.
var (
	CountFirstCoordinators         = coordinator.CountFirstCoordinators
	CreateCluster                  = coordinator.CreateCluster
	DefaultConfig                  = member.DefaultConfig
	ErrAwaitsName                  = member.ErrAwaitsName
	ErrEphemeralUnsupported        = member.ErrEphemeralUnsupported
	ErrNameInUse                   = member.ErrNameInUse
	ExpectsAnswer                  = messages.ExpectsAnswer
	IsAnnouncement                 = messages.IsAnnouncement
	NewMessage                     = messages.NewMessage
	RequiresMinVersion             = messages.RequiresMinVersion
	ValidateFirstCoordinators      = coordinator.ValidateFirstCoordinators
	ListStoredCoordinatorAddresses = coordinator.ListStoredCoordinatorAddresses
	MayHaveOlderFormat             = coordinator.MayHaveOlderFormat
)

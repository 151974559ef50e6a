package messages

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// TermRequest asks the leader to end home terms. It has no reply.
type TermRequest struct {
	Terms []clustermap.HomeTermID
}

// Kind implements wire.Message.
func (*TermRequest) Kind() wire.Kind { return termRequestKind }

// Code implements wire.Codable.
func (m *TermRequest) Code(c *wire.Codec) {
	wire.Slice(c, &m.Terms, func(c *wire.Codec, id *clustermap.HomeTermID) {
		wire.Uint(c, &id.Partition)
		wire.Uint(c, &id.Term)
	})
}

// SettingsRequest asks the leader to change the cluster's settings. It has no reply.
type SettingsRequest struct {
	// Parameters has the fields to change. They are ignored if another request has
	// taken effect after Epoch, so a delayed request reverts nothing (M11).
	Parameters clustermap.Parameters
	Epoch      uint64
	// EndsRestore says that Run has committed every record of the awaited backup. It is ignored if that has failed since (M10).
	EndsRestore bool
	Run         *clustermap.RestoreRun
	// NextRestoreID, unless it is 0, replaces Settings.RestoreID if that is PreviousRestoreID (Q5).
	PreviousRestoreID, NextRestoreID uint64
	// AcknowledgedLossEpoch, unless it is 0, removes the Settings.DataLoss that has this epoch (M22).
	AcknowledgedLossEpoch uint64
	// Mirror, unless it is nil, is for a standby (M30), and so is Promotes (M31).
	Mirror   *clustermap.MirrorReport
	Promotes bool
}

// Kind implements wire.Message.
func (*SettingsRequest) Kind() wire.Kind { return settingsRequestKind }

// Code implements wire.Codable.
func (m *SettingsRequest) Code(c *wire.Codec) {
	m.Parameters.Code(c)
	wire.Uint(c, &m.Epoch)
	wire.Bool(c, &m.EndsRestore)
	if c.Version() >= 6 {
		wire.Uint(c, &m.AcknowledgedLossEpoch)
		wire.Optional(c, &m.Mirror)
		wire.Bool(c, &m.Promotes)
	}
	if c.Version() >= wire.Format7 {
		wire.Optional(c, &m.Run)
		wire.Uint(c, &m.PreviousRestoreID)
		wire.Uint(c, &m.NextRestoreID)
	}
}

// TimeStepRequest is an operator's request to set cluster time to the median of
// the wall clocks (T8). It has no reply.
type TimeStepRequest struct {
	// Offset is the step that the operator approved. It keeps a delayed request
	// from causing another.
	Offset time.Duration
}

// Kind implements wire.Message.
func (*TimeStepRequest) Kind() wire.Kind { return timeStepRequestKind }

// Code implements wire.Codable.
func (m *TimeStepRequest) Code(c *wire.Codec) { wire.Int(c, &m.Offset) }

package clustermap

import (
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file has the state of a cluster that follows another until its promotion (M30, M31).

// StandbyBackupID is the Settings.AwaitedBackup of a standby. No backup has this id.
const StandbyBackupID = "standby"

// The limits of a MirrorReport, which every member stores.
const (
	MaxMirrorPositionBytes = 256 << 10
	maxSourceIDBytes       = 256
)

// maxReportLead allows for the difference between the leader's cluster time and the estimate that a mirror has read.
const maxReportLead = 250 * time.Millisecond

// ErrNotStandby refuses a mirror or a promotion.
var ErrNotStandby = errors.New("this cluster is no standby; a standby is a new cluster that 'roamkv init --standby' has created")

// MirrorState is what a mirror stores in its standby, so that it needs no disk of its own.
type MirrorState struct {
	// SourceID names the only cluster that the standby follows. It is empty until the first copy begins.
	SourceID string `json:"source_id"`
	// SourceTerm is a home term that the source had not exceeded at the last report.
	SourceTerm uint64 `json:"source_term,string"`
	// CopyEpoch counts the full copies, and is the epoch of their stamps (Q5). CopyID is random, and names the last one.
	CopyEpoch int64  `json:"copy_epoch,string"`
	CopyID    uint64 `json:"copy_id,string"`
	// Position is where a mirror continues. It is empty until the copy has finished.
	Position string `json:"position"`
	// CompleteAt is the standby's cluster time, in Unix milliseconds, before which it has every write of the source, or 0.
	CompleteAt int64 `json:"complete_at,string"`
	// SourceLossEpoch is the source's last loss that the standby has copied, or that preceded its first copy. It needs format 7.
	SourceLossEpoch uint64 `json:"source_loss_epoch,string"`
}

// Code implements wire.Codable.
func (s *MirrorState) Code(c *wire.Codec) {
	wire.String(c, &s.SourceID)
	wire.Uint(c, &s.SourceTerm)
	wire.Int(c, &s.CopyEpoch)
	wire.Uint(c, &s.CopyID)
	wire.String(c, &s.Position)
	wire.Int(c, &s.CompleteAt)
	if c.Version() >= wire.Format7 {
		wire.Uint(c, &s.SourceLossEpoch)
	}
}

// Standby is zero unless the cluster was created as a standby.
type Standby struct {
	MirrorState
	// PromotedTerm is the home term that the promotion began, or 0.
	PromotedTerm uint64
}

// Code implements wire.Codable.
func (s *Standby) Code(c *wire.Codec) {
	s.MirrorState.Code(c)
	wire.Uint(c, &s.PromotedTerm)
}

// MirrorReport asks for a new MirrorState. With an empty Position and the next CopyEpoch, it begins a full copy.
type MirrorReport struct {
	MirrorState
	SourceCeiling Ceiling `json:"source_ceiling,string"`
}

// Code implements wire.Codable.
func (r *MirrorReport) Code(c *wire.Codec) {
	r.MirrorState.Code(c)
	wire.Uint(c, &r.SourceCeiling)
}

// IsStandby reports whether the cluster accepts only the writes of a mirror.
func (s *Settings) IsStandby() bool { return s.AwaitedBackup == StandbyBackupID }

// CheckStandby returns an error unless the cluster is a standby.
func (s *Settings) CheckStandby() error {
	switch {
	case s.IsStandby():
		return nil
	case s.Standby.PromotedTerm != 0:
		return errors.New("this cluster has been promoted, and accepts no mirror any more")
	}
	return ErrNotStandby
}

// CheckCopyEpoch returns an error unless the cluster accepts a mirror's writes of epoch.
func (s *Settings) CheckCopyEpoch(epoch int64) error {
	if err := s.CheckStandby(); err != nil || epoch == s.Standby.CopyEpoch && s.Standby.CopyID != 0 {
		return err
	}
	return s.newSupersededError(epoch)
}

func (s *Settings) newSupersededError(epoch int64) error {
	return fmt.Errorf("this mirror follows full copy %d, but the standby is at copy %d; another mirror has begun a copy, or the standby has lost data", epoch, s.Standby.CopyEpoch)
}

// CheckMirrorReport returns an error if no leader will ever apply report.
func (s *Settings) CheckMirrorReport(report *MirrorReport) error {
	state := &s.Standby
	beginsCopy := report.CopyEpoch == state.CopyEpoch+1 && report.Position == ""
	switch err := s.CheckStandby(); {
	case err != nil:
		return err
	case report.SourceID == "" || len(report.SourceID) > maxSourceIDBytes || len(report.Position) > MaxMirrorPositionBytes || report.CopyID == 0:
		return fmt.Errorf("a mirror's report needs a copy_id, a source_id of 1 to %d bytes, and a position of at most %d", maxSourceIDBytes, MaxMirrorPositionBytes)
	case state.SourceID != "" && state.SourceID != report.SourceID:
		return fmt.Errorf("this standby follows the source %q, not %q; another cluster, or a user with other prefixes, needs a new standby", state.SourceID, report.SourceID)
	case max(report.SourceTerm, uint64(report.SourceCeiling)) > maxFloorTerm:
		return fmt.Errorf("the source may have used home term %d, so too few fencing tokens remain above its own; check its clocks", report.SourceTerm)
	case !beginsCopy && (report.CopyEpoch != state.CopyEpoch || report.CopyID != state.CopyID):
		return s.newSupersededError(report.CopyEpoch)
	}
	return nil
}

// HasMirrorReport reports whether report has been applied.
func (s *Settings) HasMirrorReport(report *MirrorReport) bool {
	state := &s.Standby
	return state.CopyEpoch == report.CopyEpoch && state.CopyID == report.CopyID && state.Position == report.Position && state.SourceTerm >= report.SourceTerm
}

// ApplyMirrorReport ignores a report that CheckMirrorReport refuses. A late one only makes a mirror repeat some changes.
func (s *Settings) ApplyMirrorReport(report *MirrorReport, now time.Time) {
	if s.CheckMirrorReport(report) != nil {
		return
	}
	next := report.MirrorState
	// A further copy makes no record older. A time in the future was read before a step back (T8).
	if next.Position == "" || next.CompleteAt > now.Add(maxReportLead).UnixMilli() {
		next.CompleteAt = s.Standby.CompleteAt
	}
	next.SourceTerm = max(next.SourceTerm, s.Standby.SourceTerm)
	next.SourceLossEpoch = max(next.SourceLossEpoch, s.Standby.SourceLossEpoch)
	// The raise covers the difference between the clocks of the two clusters.
	s.Standby.MirrorState, s.TermCeiling = next, max(s.TermCeiling, report.SourceCeiling).RaiseTo(report.SourceTerm, now)
}

// StepStandbyBack keeps the lag of a standby when its cluster time goes back by step.
func (s *Settings) StepStandbyBack(step time.Duration) {
	if state := &s.Standby; s.IsStandby() && state.CompleteAt != 0 {
		state.CompleteAt = max(state.CompleteAt-step.Milliseconds(), 1)
	}
}

// RequireFullCopy stops the present mirror of a standby, and makes the next one copy every record.
func (s *Settings) RequireFullCopy() {
	if state := &s.Standby; s.IsStandby() && state.CopyEpoch > 0 {
		state.CopyEpoch, state.CopyID, state.Position, state.CompleteAt = state.CopyEpoch+1, 0, "", 0
	}
}

// PlanPromotion returns the change that makes a standby serve clients, with home terms above all that its source can have begun by now.
func (m *Map) PlanPromotion(now time.Time) (*Delta, error) {
	next := m.Settings
	floorTerm := max(next.Standby.SourceTerm, next.TermCeiling.GetTerm(now), m.FindHighestHomeTerm())
	switch {
	case !next.IsStandby():
		return nil, ErrNotStandby
	case !m.Partitions[0].IsPlaced():
		return nil, errors.New("the standby still waits for its first nodes")
	case floorTerm > maxFloorTerm:
		return nil, fmt.Errorf("at %s, the standby's cluster time, too few fencing tokens remain; check its clocks", now.Format(time.RFC3339))
	}
	next.AwaitedBackup, next.RestoredAt, next.TermCeiling = "", now.UnixMilli(), next.TermCeiling.RaiseTo(floorTerm, now)
	next.Standby.PromotedTerm, next.Standby.Position = floorTerm+1, ""
	return &Delta{BaseEpoch: m.Epoch, Settings: &next, Partitions: m.planCommonTerm(next.Standby.PromotedTerm)}, nil
}

package backup

import (
	"errors"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file repeats a full copy that nodes of v0.5.0 may have stored. Their queue ids can equal those of the source (Q3).

// mirrorPosition is the content of clustermap.MirrorState.Position.
type mirrorPosition struct {
	Position
	// CopyFormat is the standby's format at the start of the last full copy, or 0 if either program was v0.5.0.
	CopyFormat uint32 `json:"copy_format,omitempty"`
}

var (
	errSourceUpgraded = errors.New("the source has begun to report its loss epoch")
	errOutdatedCopy   = &admin.Error{Code: admin.CodeGap, Message: "the standby's last full copy precedes format 7, so its queues may accept cursors of the source"}
)

// checkCopyFormat follows the report of position. It returns errOutdatedCopy once checkSourceLoss can permit another copy.
// If position has no LossEpoch, it first returns errSourceUpgraded, since only the start of a Follower sets that.
func (s *standbySink) checkCopyFormat(position Position, standbyFormat uint32) error {
	switch {
	case s.copyFormat >= wire.Format7 || min(standbyFormat, s.sourceTerms.FormatVersion) < wire.Format7:
		return nil
	case position.LossEpoch == nil:
		return errSourceUpgraded
	}
	return errOutdatedCopy
}

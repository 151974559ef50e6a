package clustermap

import (
	"errors"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file ties the writes and the end of a restore to one run of its command (M10, Q5).

var (
	errLossDuringRun = errors.New("the cluster may have lost writes since this command began, including those of the command; repeat it")
	errSupersededRun = errors.New("another restore has begun since this one")
)

// RestoreRun is the state of a cluster at the start of a restore, a repair or an import.
type RestoreRun struct {
	// RestoreID is that of the Settings, and LossEpoch a result of Map.GetLossEpoch.
	RestoreID, LossEpoch uint64
}

// Code implements wire.Codable.
func (r *RestoreRun) Code(c *wire.Codec) {
	wire.Uint(c, &r.RestoreID)
	wire.Uint(c, &r.LossEpoch)
}

// CheckRestoreRun returns an error if run, which may be nil, cannot succeed any more.
// The runs in a cluster that serves clients may overlap, since they can have different keys.
func (m *Map) CheckRestoreRun(run *RestoreRun) error {
	switch {
	case run == nil:
		return nil
	case m.GetLossEpoch() > run.LossEpoch:
		return errLossDuringRun
	case m.Settings.AwaitedBackup != "" && m.Settings.RestoreID != run.RestoreID:
		return errSupersededRun
	}
	return nil
}

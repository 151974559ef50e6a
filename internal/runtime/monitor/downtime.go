package monitor

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const (
	// leaseFileName is an empty file in the data directory. Its modification time is when
	// the node last had a lease. It is never synced, and only the status uses it.
	leaseFileName     = "last-lease"
	leaseFileInterval = time.Second
)

// Downtime lasts from the last lease of a node's previous process to the first of this one.
type Downtime struct {
	StartedAt time.Time `json:"started_at"`
	EndedAt   time.Time `json:"ended_at"`
}

func (r *Reporter) runLeaseFileLoop() {
	if r.source.WaitUntil(context.Background(), r.source.Core.HasLease) != nil {
		return
	}
	path := filepath.Join(r.source.DataDir, leaseFileName)
	if info, err := os.Stat(path); err == nil {
		r.downtime.Store(&Downtime{info.ModTime(), time.Now()})
	}
	for ticks := time.Tick(leaseFileInterval); ; {
		// The logs report a failing disk.
		if r.source.Core.HasLease() && errors.Is(os.Chtimes(path, time.Time{}, time.Now()), fs.ErrNotExist) {
			_ = os.WriteFile(path, nil, 0o600)
		}
		select {
		case <-ticks:
		case <-r.source.Closed:
			return
		}
	}
}

package session

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

// This file keeps a session's idle timeout while its record must not have it (Q1).
//
// An owner without the handle cannot know whether the session will continue. So when the
// timeout ends with the contents, the token keeps it as suspended, until it has a handle again.

// SetIdleSuspension stores what the step that produced contents has made of suspension.
func (t *Token) SetIdleSuspension(suspension record.IdleSuspension, contents record.Record) {
	if t.SuspendedIdleTimeout = suspension.Timeout; contents.IdleTimeout() != 0 {
		t.SuspendedIdleTimeout = 0
	}
}

// PrepareForAcquire returns the contents on which the changes of an acquire run. A session that
// continues gets its timeout back, and a new one inherits none from a record without contents.
func (t *Token) PrepareForAcquire(contents record.Record, isNewSession bool) record.Record {
	switch {
	case isNewSession:
		return contents.TrimIdleTimeout()
	case t.SuspendedIdleTimeout != 0:
		return contents.WithIdleTimeout(t.SuspendedIdleTimeout)
	}
	return contents
}

// GetRestoredIdleStart returns a later start for the idle timeout of a restored record, or 0.
// No client could stop that timeout before the end of the restore (M10).
func GetRestoredIdleStart(contents record.Record, settings *clustermap.Settings, now int64) int64 {
	switch expiresAt := contents.IdleExpiresAt(); {
	case expiresAt == 0:
	case settings.AwaitedBackup != "" && expiresAt <= now:
		return now
	case settings.RestoredAt != 0 && expiresAt-contents.IdleTimeout() < settings.RestoredAt:
		return settings.RestoredAt
	}
	return 0
}

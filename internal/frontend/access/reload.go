package access

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/support/textfile"
)

const (
	// reloadInterval lets a change take effect within a second, even on a slow volume.
	reloadInterval = 500 * time.Millisecond
	// settleDelay separates two reads that must agree, so that a partly written file revokes nobody.
	settleDelay = 100 * time.Millisecond
)

// passwordReloader lets each file change only if it then shares no password with another source, as a start requires.
type passwordReloader struct {
	Policy
	// mutex covers the check and the change, but no read of a file.
	mutex sync.Mutex
}

// FollowPasswords reloads the password files and the users file in the background until ctx ends, so that no
// client waits for the file system. Nothing awaits the reloads, because a read of a hung file cannot be cancelled.
func (p Policy) FollowPasswords(ctx context.Context) {
	reloader := &passwordReloader{Policy: p}
	for _, file := range []*PasswordFile{p.PasswordFile, p.ReadOnlyPasswordFile} {
		if file != nil {
			go reloadPeriodically(ctx, func() { file.reload(reloader) })
		}
	}
	if p.UsersFile != nil {
		go reloadPeriodically(ctx, func() { p.UsersFile.reload(reloader) })
	}
}

func reloadPeriodically(ctx context.Context, reload func()) {
	for ticks := time.Tick(reloadInterval); ; {
		select {
		case <-ticks:
			reload()
		case <-ctx.Done():
			return
		}
	}
}

// isSettled reports whether the file at path still has content after settleDelay.
func isSettled(path string, content []byte) bool {
	time.Sleep(settleDelay)
	settled, err := textfile.Read(path)
	return err == nil && bytes.Equal(settled, content)
}

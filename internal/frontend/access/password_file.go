package access

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"
)

// reloadInterval lets a change take effect within a second, even on a slow volume.
const reloadInterval = 500 * time.Millisecond

// PasswordFile holds the passwords of a file. It is safe for concurrent use.
// A nil PasswordFile has no passwords.
type PasswordFile struct {
	path   string
	logger *slog.Logger
	// minBytes keeps a reload from bypassing the length check of a listener.
	minBytes int
	current  atomic.Pointer[passwordList]
}

type passwordList struct {
	passwords []string
	reloadErr error
}

// LoadPasswordFile returns nil if path is empty. The logger reports reloads.
func LoadPasswordFile(path string, logger *slog.Logger) (file *PasswordFile, err error) {
	passwords, err := readPasswords(path)
	if len(passwords) == 0 {
		return nil, err
	}
	file = &PasswordFile{path: path, logger: logger, minBytes: findMinLength(passwords)}
	file.current.Store(&passwordList{passwords: passwords})
	return file, nil
}

// listPasswords returns the last valid contents, and the error of the last reload.
func (f *PasswordFile) listPasswords() ([]string, error) {
	if f == nil {
		return nil, nil
	}
	current := f.current.Load()
	return current.passwords, current.reloadErr
}

// FollowChanges reloads the file periodically until ctx ends, so that no client
// waits for the file system.
func (f *PasswordFile) FollowChanges(ctx context.Context) {
	if f != nil {
		reloadPeriodically(ctx, f.reload)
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

func (f *PasswordFile) reload() {
	previous := f.current.Load()
	passwords, err := readPasswords(f.path)
	if err == nil && findMinLength(passwords) < f.minBytes {
		err = fmt.Errorf("a password in %s has %d bytes, expected at least %d", f.path, findMinLength(passwords), f.minBytes)
	}
	if err != nil {
		passwords = previous.passwords
	}
	switch {
	case err != nil && previous.reloadErr == nil:
		f.logger.Warn("keeping the previous passwords", "error", err)
	case !slices.Equal(passwords, previous.passwords):
		f.logger.Info("reloaded the passwords", "file", f.path, "count", len(passwords))
	}
	f.current.Store(&passwordList{passwords, err})
}

// findMinLength returns at most minPasswordBytes.
func findMinLength(passwords []string) int {
	length := minPasswordBytes
	for _, password := range passwords {
		length = min(length, len(password))
	}
	return length
}

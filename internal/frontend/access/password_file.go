package access

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const passwordReloadInterval = time.Second

// PasswordFile holds the passwords of a file, and follows its changes. It is safe
// for concurrent use. A nil PasswordFile has no passwords.
type PasswordFile struct {
	path   string
	logger *slog.Logger
	// minBytes keeps a reload from bypassing the length check of a listener.
	minBytes int
	current  atomic.Pointer[passwordList]

	reloadMutex sync.Mutex
	reloadedAt  time.Time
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
	file = &PasswordFile{path: path, logger: logger, minBytes: min(minPasswordBytes, findMinLength(passwords)), reloadedAt: time.Now()}
	file.current.Store(&passwordList{passwords: passwords})
	return file, nil
}

// listPasswords returns the last valid contents, and the error of the last reload.
func (f *PasswordFile) listPasswords() ([]string, error) {
	if f == nil {
		return nil, nil
	}
	// A file system that hangs delays only one caller.
	if f.reloadMutex.TryLock() {
		if time.Since(f.reloadedAt) >= passwordReloadInterval {
			f.reload()
		}
		f.reloadMutex.Unlock()
	}
	current := f.current.Load()
	return current.passwords, current.reloadErr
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
	f.reloadedAt = time.Now()
}

func findMinLength(passwords []string) int {
	return len(slices.MinFunc(passwords, func(a, b string) int { return len(a) - len(b) }))
}

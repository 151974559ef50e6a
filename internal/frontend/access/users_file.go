package access

import (
	"bytes"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/support/textfile"
)

// settleDelay separates two reads that must agree, so that a partly written file revokes nobody.
const settleDelay = 100 * time.Millisecond

// UsersFile holds the users of a file. It is safe for concurrent use. A nil UsersFile has no users.
type UsersFile struct {
	path   string
	logger *slog.Logger
	// minBytes keeps a reload from bypassing the length check of a listener.
	minBytes int
	current  atomic.Pointer[userTable]
}

type userTable struct {
	content   []byte
	passwords []string
	byName    map[string][]*credential
	reloadErr error
}

// LoadUsersFile returns nil if path is empty. The logger reports reloads.
func LoadUsersFile(path string, logger *slog.Logger) (*UsersFile, error) {
	if path == "" {
		return nil, nil //nolint:nilnil // a nil file is valid
	}
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	file := &UsersFile{path: path, logger: logger, minBytes: 1}
	file.current.Store(new(userTable))
	if err := file.applyContent(content); err != nil {
		return nil, err
	}
	file.minBytes = findMinLength(file.getTable().passwords)
	return file, nil
}

func (f *UsersFile) getTable() *userTable {
	if f == nil {
		return new(userTable)
	}
	return f.current.Load()
}

// applyContent changes nothing if content is invalid.
func (f *UsersFile) applyContent(content []byte) error {
	entries, err := parseUsers(f.path, content, f.minBytes)
	if err != nil {
		return err
	}
	previous, next := f.current.Load(), &userTable{content: content, byName: map[string][]*credential{}}
	for _, entry := range entries {
		next.byName[entry.name] = updateCredentials(previous.byName[entry.name], entry)
		next.passwords = append(next.passwords, entry.passwords...)
	}
	f.current.Store(next)
	for name, credentials := range previous.byName {
		revokeCredentials(credentials, next.byName[name])
	}
	return nil
}

// FollowChanges reloads the file periodically until ctx ends.
func (f *UsersFile) FollowChanges(ctx context.Context) {
	if f != nil {
		reloadPeriodically(ctx, f.reload)
	}
}

func (f *UsersFile) reload() {
	previous := *f.current.Load()
	content, err := textfile.Read(f.path)
	if err == nil && !bytes.Equal(content, previous.content) {
		time.Sleep(settleDelay)
		if settled, readErr := textfile.Read(f.path); readErr != nil || !bytes.Equal(settled, content) {
			return
		}
		if err = f.applyContent(content); err == nil {
			f.logger.Info("reloaded the users", "file", f.path, "count", len(f.getTable().byName))
			return
		}
	}
	if err != nil && (previous.reloadErr == nil || previous.reloadErr.Error() != err.Error()) {
		f.logger.Warn("keeping the previous users", "error", err)
	}
	previous.reloadErr = err
	f.current.Store(&previous)
}

package access

import (
	"bytes"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/support/textfile"
)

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
	if err := file.applyContent(content, nil); err != nil {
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

// applyContent changes nothing if content is invalid, or has one of sharedPasswords.
func (f *UsersFile) applyContent(content []byte, sharedPasswords []string) error {
	entries, err := parseUsers(f.path, content, f.minBytes, sharedPasswords)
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

func (f *UsersFile) reload(reloader *passwordReloader) {
	previous := *f.current.Load()
	content, err := textfile.Read(f.path)
	if err == nil && !bytes.Equal(content, previous.content) {
		if !isSettled(f.path, content) {
			return
		}
		reloader.mutex.Lock()
		readWrite, readOnly, _ := reloader.listPasswords() // the previous passwords stay in use
		err = f.applyContent(content, slices.Concat(readWrite, readOnly))
		if reloader.mutex.Unlock(); err == nil {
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

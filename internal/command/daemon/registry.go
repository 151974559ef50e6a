package daemon

import (
	"context"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"
)

// This file lets a user's commands find the generated password of that user's
// node. For each HTTP address, the user's cache directory has an entry with the
// path of the password file. The node locks the entry while it listens, so a
// command never sends the password to another program that has taken the port.

const (
	// registryLockTimeout outlasts a command's probe of the lock.
	registryLockTimeout       = time.Second
	registryLockRetryInterval = 5 * time.Millisecond
)

func getRegistryPath(httpAddress string) (string, error) {
	directory, err := os.UserCacheDir()
	return filepath.Join(directory, "roamkv", "node-"+url.PathEscape(httpAddress)), err
}

// registerPasswordFile must follow the bind of httpAddress, and unregister must
// precede the close of that listener.
func registerPasswordFile(httpAddress, passwordFile string) (unregister func(), err error) {
	path, err := getRegistryPath(httpAddress)
	if err != nil {
		return nil, err
	}
	if passwordFile, err = filepath.Abs(passwordFile); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), registryLockTimeout)
	defer cancel()
	lock := flock.New(path)
	if _, err := lock.TryLockContext(ctx, registryLockRetryInterval); err != nil {
		return nil, err
	}
	unregister = func() {
		_ = os.Remove(path) // an entry that is not locked is ignored
		lock.Close()
	}
	if err := os.WriteFile(path, []byte(passwordFile), 0o600); err != nil {
		unregister()
		return nil, err
	}
	return unregister, nil
}

// FindPasswordFile returns the generated password file of the current user's node
// that listens on httpAddress, or "" if there is none.
func FindPasswordFile(httpAddress string) string {
	path, err := getRegistryPath(strings.TrimPrefix(httpAddress, "http://"))
	if err != nil {
		return ""
	}
	passwordFile, err := os.ReadFile(path)
	if err != nil {
		return ""
	}
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if isStale, err := lock.TryRLock(); isStale || err != nil {
		return ""
	}
	return string(passwordFile)
}

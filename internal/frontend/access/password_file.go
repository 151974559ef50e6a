package access

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/support/textfile"
)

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
	content   []byte
	passwords []string
	// credentials has one element without a User for each password.
	credentials []*credential
	reloadErr   error
}

// LoadPasswordFile returns nil if path is empty. The logger reports reloads.
func LoadPasswordFile(path string, logger *slog.Logger) (file *PasswordFile, err error) {
	passwords, err := readPasswords(path)
	if len(passwords) == 0 {
		return nil, err
	}
	file = &PasswordFile{path: path, logger: logger, minBytes: findMinLength(passwords)}
	file.current.Store(new(passwordList))
	file.setPasswords(nil, passwords)
	return file, nil
}

// setPasswords ends the logins whose password is not among passwords.
func (f *PasswordFile) setPasswords(content []byte, passwords []string) {
	previous, next := f.current.Load(), &passwordList{content: content, passwords: passwords}
	for _, password := range passwords {
		kept := findCredential(slices.Concat(previous.credentials, next.credentials), password)
		if kept == nil {
			kept = &credential{digest: sha256.Sum256([]byte(password))}
			kept.Validity, kept.revoke = context.WithCancel(context.Background())
		}
		next.credentials = append(next.credentials, kept)
	}
	f.current.Store(next)
	for _, replaced := range previous.credentials {
		if !slices.Contains(next.credentials, replaced) {
			replaced.revoke()
		}
	}
}

// findValidity returns a context that ends when password is removed from the file, or nil if the file lacks it.
func (f *PasswordFile) findValidity(password string) context.Context {
	if f != nil {
		if found := findCredential(f.current.Load().credentials, password); found != nil {
			return found.Validity
		}
	}
	return nil
}

// listPasswords returns the last valid contents, and the error of the last reload.
func (f *PasswordFile) listPasswords() ([]string, error) {
	if f == nil {
		return nil, nil
	}
	current := f.current.Load()
	return current.passwords, current.reloadErr
}

func (f *PasswordFile) reload(reloader *passwordReloader) {
	previous := *f.current.Load()
	content, err := textfile.Read(f.path)
	if err == nil && !bytes.Equal(content, previous.content) {
		if !isSettled(f.path, content) {
			return
		}
		if err = f.applyContent(content, reloader); err == nil {
			if passwords, _ := f.listPasswords(); !slices.Equal(passwords, previous.passwords) {
				f.logger.Info("reloaded the passwords", "file", f.path, "count", len(passwords))
			}
			return
		}
	}
	if err != nil && previous.reloadErr == nil {
		f.logger.Warn("keeping the previous passwords", "error", err)
	}
	previous.reloadErr = err
	f.current.Store(&previous)
}

// applyContent changes nothing if content is invalid.
func (f *PasswordFile) applyContent(content []byte, reloader *passwordReloader) error {
	passwords, err := parsePasswordFile(f.path, content)
	if err != nil {
		return err
	}
	if findMinLength(passwords) < f.minBytes {
		return fmt.Errorf("a password in %s has %d bytes, expected at least %d", f.path, findMinLength(passwords), f.minBytes)
	}
	reloader.mutex.Lock()
	defer reloader.mutex.Unlock()
	readWrite, readOnly, _ := reloader.listPasswords() // the previous passwords stay in use
	if f == reloader.PasswordFile {
		readWrite = passwords
	} else {
		readOnly = passwords
	}
	if err := checkDistinctPasswords(readWrite, readOnly, reloader.UsersFile.getTable().passwords); err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	f.setPasswords(content, passwords)
	return nil
}

// findMinLength returns at most minPasswordBytes.
func findMinLength(passwords []string) int {
	length := minPasswordBytes
	for _, password := range passwords {
		length = min(length, len(password))
	}
	return length
}

package access

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/support/durablefile"

	"github.com/roamkv/roamkv/internal/support/textfile"
)

// ReadPassword returns the first password of a file, which clients send, or "" if path is empty.
func ReadPassword(path string) (string, error) {
	passwords, err := readPasswords(path)
	if len(passwords) == 0 {
		return "", err
	}
	return passwords[0], nil
}

// maxPasswordCount allows an old and a new password to overlap. A longer file is
// more likely the wrong file, whose lines may be easy to guess.
const maxPasswordCount = 2

// readPasswords returns the lines of a file that are not blank, or nil if path is empty.
func readPasswords(path string) ([]string, error) {
	if path == "" {
		return nil, nil
	}
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	return parsePasswordFile(path, content)
}

func parsePasswordFile(path string, content []byte) ([]string, error) {
	lines := strings.FieldsFunc(string(content), func(character rune) bool { return character == '\r' || character == '\n' })
	lines = slices.DeleteFunc(lines, func(line string) bool { return strings.TrimSpace(line) == "" })
	switch {
	case len(lines) == 0 || len(lines) > maxPasswordCount:
		return nil, fmt.Errorf("password file %s must hold one or two lines that are not blank, but has %d", path, len(lines))
	case slices.ContainsFunc(lines, func(line string) bool { return line != strings.TrimSpace(line) }):
		return nil, fmt.Errorf("a password in %s starts or ends with white space; remove it", path)
	case len(lines) > 1 && slices.ContainsFunc(lines, func(line string) bool { return line[0] == '#' }):
		return nil, fmt.Errorf("a line of %s starts with #, but password files have no comments; remove it", path)
	}
	return lines, nil
}

// LoadOrGeneratePassword returns the password in the file at path. If the file is
// missing, it creates it with a random password and mode 0600. Only one process
// at a time may call it for one path.
func LoadOrGeneratePassword(path string) (string, error) {
	password, err := ReadPassword(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return generatePassword(path)
	case err != nil:
		return "", fmt.Errorf("%w; or delete the file to generate another password", err)
	case len(password) < minPasswordBytes:
		return "", fmt.Errorf("the password in %s has %d bytes, expected at least %d; delete the file to generate another", path, len(password), minPasswordBytes)
	}
	return password, nil
}

func generatePassword(path string) (string, error) {
	password := rand.Text()
	if err := durablefile.Write(path, []byte(password+"\n")); err != nil {
		return "", fmt.Errorf("generate a password: %w", err)
	}
	return password, nil
}

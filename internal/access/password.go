package access

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/roamkv/roamkv/internal/textfile"
)

// ReadPassword returns the one line of a file that is not blank, or "" if path is empty.
func ReadPassword(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	content, err := textfile.Read(path)
	if err != nil {
		return "", err
	}
	lines := strings.FieldsFunc(string(content), func(character rune) bool { return character == '\r' || character == '\n' })
	lines = slices.DeleteFunc(lines, func(line string) bool { return strings.TrimSpace(line) == "" })
	switch {
	case len(lines) != 1:
		return "", fmt.Errorf("password file %s must hold exactly one line that is not blank, but has %d", path, len(lines))
	case lines[0] != strings.TrimSpace(lines[0]):
		return "", fmt.Errorf("the password in %s starts or ends with white space; remove it", path)
	}
	return lines[0], nil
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
	if err := renameio.WriteFile(path, []byte(password+"\n"), 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return "", fmt.Errorf("generate a password: %w", err)
	}
	return password, nil
}

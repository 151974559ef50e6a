package access

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

// LoadOrGeneratePassword returns the password in the file at path. If the file is
// missing, it creates it with a random password and mode 0600. Only one process
// at a time may call it for one path.
func LoadOrGeneratePassword(path string) (string, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		content = []byte(rand.Text() + "\n")
		err = renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path)))
	}
	if err != nil {
		return "", fmt.Errorf("generated password: %w", err)
	}
	password := strings.TrimRight(string(content), "\r\n")
	if len(password) < minPasswordBytes {
		return "", fmt.Errorf("the password in %s has %d bytes, expected at least %d; delete the file to generate another", path, len(password), minPasswordBytes)
	}
	return password, nil
}

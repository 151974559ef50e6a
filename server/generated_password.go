package server

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/roamkv/roamkv/internal/frontend/access"
)

const passwordFileName = "password"

// generatePassword sets s.passwordFile. dataDirectory is empty only on an ephemeral node.
func (s *Server) generatePassword(dataDirectory string) (err error) {
	if dataDirectory == "" {
		if s.temporaryDirectory, err = os.MkdirTemp("", "roamkv-"); err != nil {
			return fmt.Errorf("no password file is set, and a generated password cannot be stored: %w", err)
		}
		dataDirectory = s.temporaryDirectory
	}
	s.passwordFile = filepath.Join(dataDirectory, passwordFileName)
	_, err = access.LoadOrGeneratePassword(s.passwordFile)
	return err
}

func (s *Server) removeTemporaryDirectory() {
	if s.temporaryDirectory != "" {
		_ = os.RemoveAll(s.temporaryDirectory) // Its password is valid nowhere any more.
	}
}

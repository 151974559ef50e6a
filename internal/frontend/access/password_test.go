package access_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/roamkv/roamkv/internal/frontend/access"
)

const filePassword = "a password with spaces"

// passwordReaders must agree, because a node and its clients read the same file.
var passwordReaders = []func(path string) (string, error){access.ReadPassword, access.LoadOrGeneratePassword}

func writePasswordFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestEditedPasswordFileIsRead(t *testing.T) {
	utf16Content, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(filePassword + "\r\n")
	require.NoError(t, err)
	for _, content := range []string{filePassword, "\ufeff" + filePassword + "\r\n", utf16Content, "\n" + filePassword + "\n \t\n\n"} {
		for _, readPassword := range passwordReaders {
			actual, err := readPassword(writePasswordFile(t, content))
			require.NoError(t, err)
			require.Equal(t, filePassword, actual, "content %q", content)
		}
	}
}

func TestAmbiguousPasswordFileIsRefused(t *testing.T) {
	for content, expected := range map[string]string{
		" \n":                        "one or two lines that are not blank, but has 0", //nolint:gocritic // The white space is the input under test.
		filePassword + "\n2\n3":      "one or two lines that are not blank, but has 3",
		"# comment\n" + filePassword: "no comments",
		filePassword + " \n":         "starts or ends with white space",
	} {
		for _, readPassword := range passwordReaders {
			_, err := readPassword(writePasswordFile(t, content))
			require.ErrorContains(t, err, expected)
			require.NotContains(t, err.Error(), filePassword)
		}
	}
}

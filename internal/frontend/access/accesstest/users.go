package accesstest

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access"
)

// FormatUser returns one table of a users file. The password is name followed by "-password",
// and prefixes is the inside of a TOML array.
func FormatUser(name, role, prefixes string) string {
	return fmt.Sprintf("[%s]\npassword = \"%[1]s-password\"\nrole = %q\nprefixes = [%s]\n", name, role, prefixes)
}

// FollowUsers writes a users file, and returns a policy that reloads it until the test ends.
func FollowUsers(t testing.TB, content string) (policy access.Policy, path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "users.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	file, err := access.LoadUsersFile(path, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	policy = access.Policy{UsersFile: file}
	policy.FollowPasswords(t.Context())
	return policy, path
}

package access_test

import (
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access"
)

func TestPasswordsOverlapDuringRotation(t *testing.T) {
	const oldPassword, newPassword, readOnlyPassword = "the old password", "the new password", "the read-only password"
	synctest.Test(t, func(t *testing.T) {
		path := writePasswordFile(t, oldPassword)
		file, err := access.LoadPasswordFile(path, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		policy := access.Policy{PasswordFile: file, ReadOnlyPassword: readOnlyPassword}
		policy.FollowPasswords(t.Context())
		time.Sleep(250 * time.Millisecond) // so that each step ends between two reloads
		for _, step := range []struct {
			content         string
			expectedOldRole access.Role
			isValid         bool
		}{
			{oldPassword + "\n" + newPassword, access.RoleAdmin, true},
			{"", access.RoleAdmin, false},
			{"short", access.RoleAdmin, false},
			{newPassword + "\n" + readOnlyPassword, access.RoleAdmin, false},
			{newPassword, access.RoleNone, true},
		} {
			require.NoError(t, os.WriteFile(path, []byte(step.content), 0o600))
			time.Sleep(time.Second) // of the simulated clock
			synctest.Wait()
			require.NoError(t, os.Remove(path), "no client may depend on reading the file")
			for password, expected := range map[string]access.Role{
				oldPassword: step.expectedOldRole, newPassword: access.RoleAdmin, readOnlyPassword: access.RoleReadOnly, "": access.RoleNone, "short": access.RoleNone,
			} {
				require.Equal(t, expected, policy.Authenticate("", password).GetRole(), "password %q, file %q", password, step.content)
			}
			_, _, err := policy.InspectFiles()
			require.Equal(t, step.isValid, err == nil, "file %q: %v", step.content, err)
		}
	})
}

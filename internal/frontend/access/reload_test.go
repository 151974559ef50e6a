package access_test

import (
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
)

// followedFiles has the passwords "secret", "reader" and "billing-password" at first. It needs a simulated clock.
type followedFiles struct {
	access.Policy
	adminPath, readerPath, usersPath string
}

func followAllFiles(t *testing.T) (f followedFiles) {
	f.adminPath, f.readerPath = writePasswordFile(t, "secret"), writePasswordFile(t, "reader")
	f.usersPath = writePasswordFile(t, accesstest.FormatUser("billing", "read", `"billing:"`))
	var err error
	logger := slog.New(slog.DiscardHandler)
	f.PasswordFile, err = access.LoadPasswordFile(f.adminPath, logger)
	require.NoError(t, err)
	f.ReadOnlyPasswordFile, err = access.LoadPasswordFile(f.readerPath, logger)
	require.NoError(t, err)
	f.UsersFile, err = access.LoadUsersFile(f.usersPath, logger)
	require.NoError(t, err)
	f.FollowPasswords(t.Context())
	time.Sleep(250 * time.Millisecond)
	return f
}

func replaceFile(t *testing.T, path, content string) {
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	time.Sleep(time.Second)
	synctest.Wait()
}

// K1547
func TestReloadRefusesPasswordOfAnotherFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := followAllFiles(t)
		for _, test := range []struct{ path, content, expectedLocation string }{
			{f.adminPath, "secret\nbilling-password", f.adminPath},
			{f.adminPath, "secret\nreader", f.adminPath},
			{f.readerPath, "reader\nbilling-password", f.readerPath},
			{f.readerPath, "reader\nsecret", f.readerPath},
			{f.usersPath, accesstest.FormatUser("billing", "read", `"billing:"`) + accesstest.FormatUser("invoicing", "write", `""`), f.usersPath + ":6"},
		} {
			original, err := os.ReadFile(test.path)
			require.NoError(t, err)
			if test.path == f.usersPath {
				replaceFile(t, f.adminPath, "secret\ninvoicing-password")
			}
			replaceFile(t, test.path, test.content)
			_, _, err = f.InspectFiles()
			require.ErrorContains(t, err, test.expectedLocation+": ")
			require.ErrorContains(t, err, "must differ")
			require.NoError(t, f.Validate(":0"), "the passwords in use must stay distinct")
			if test.path != f.usersPath {
				replaceFile(t, test.path, string(original))
			}
		}

		replaceFile(t, f.adminPath, "secret")
		_, _, err := f.InspectFiles()
		require.NoError(t, err, "the refused users file applies once the conflict has ended")
		require.Equal(t, access.RoleReadWrite, f.Authenticate("invoicing", "invoicing-password").GetRole())
	})
}

// K1619
func TestRemovedPasswordEndsOnlyItsLogins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := followAllFiles(t)
		for path, oldPassword := range map[string]string{f.adminPath: "secret", f.readerPath: "reader"} {
			newPassword, oldLogin := "new "+oldPassword, f.Authenticate("", oldPassword)
			replaceFile(t, path, oldPassword+"\n"+newPassword)
			newLogin := f.Authenticate("", newPassword)

			// A reload reads the file while it is incomplete.
			require.NoError(t, os.WriteFile(path, []byte(oldPassword), 0o600))
			time.Sleep(300 * time.Millisecond)
			replaceFile(t, path, oldPassword+"\n"+newPassword)
			time.Sleep(200 * time.Millisecond)
			require.NoError(t, oldLogin.Validity.Err())

			replaceFile(t, path, newPassword)
			require.Error(t, oldLogin.Validity.Err())
			require.NoError(t, newLogin.Validity.Err())
			require.Equal(t, oldLogin.GetRole(), f.Authenticate("", newPassword).GetRole())
		}
	})
}

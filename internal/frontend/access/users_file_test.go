package access_test

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/model/clientapi"
)

func TestUsersFileAsEditorsSaveIt(t *testing.T) {
	clean := accesstest.FormatUser("billing", "write", `"billing:", "é:"`)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for _, content := range []string{
		clean, utf16, "\ufeff" + clean, strings.TrimSpace(clean), strings.ReplaceAll(clean, "\n", "\r\n"), "# users\n" + strings.ReplaceAll(clean, "\n", " \t# comment\n\n  "),
	} {
		policy, _ := accesstest.FollowUsers(t, content)
		login := policy.Authenticate("billing", "billing-password")
		require.Equal(t, access.RoleReadWrite, login.GetRole(), "%q", content)
		require.Equal(t, clientapi.NewKeyScope("billing:", "é:"), login.GetScope())
	}
}

func TestUsersNeedTheirNamesAndPasswordsNeedNone(t *testing.T) {
	policy, _ := accesstest.FollowUsers(t, accesstest.FormatUser("billing", "write", `""`)+accesstest.FormatUser("default", "read", `""`))
	policy.Password = "shared"
	for login, expected := range map[[2]string]access.Role{
		{"billing", "billing-password"}: access.RoleReadWrite, {"", "default-password"}: access.RoleReadOnly,
		{"", "shared"}: access.RoleAdmin, {"billing", "shared"}: access.RoleAdmin,
		{"", "billing-password"}: access.RoleNone, {"billing", "default-password"}: access.RoleNone, {"billing", ""}: access.RoleNone, {"", ""}: access.RoleNone,
	} {
		require.Equal(t, expected, policy.Authenticate(login[0], login[1]).GetRole(), login)
	}
	policy.Password = "billing-password"
	require.ErrorContains(t, policy.Validate(":0"), "must differ")

	policy, _ = accesstest.FollowUsers(t, accesstest.FormatUser("a", "read", `""`))
	accesstest.WriteCertificate(t, &policy)
	require.ErrorIs(t, policy.Validate("0.0.0.0:0"), access.ErrShortPassword)
}

func TestInvalidUsersFileNamesLineAndNoPassword(t *testing.T) {
	const secret = "98765432109876543210987"
	const valid = "# comment\n[a]\npassword = \"" + secret + "\"\nrole = \"read\"\nprefixes = [\"a:\"]\n"
	for _, test := range []struct{ old, replacement, expected string }{
		{`"` + secret + `"`, secret, ":3: invalid TOML"},
		{`"` + secret + `"`, `“` + secret + `”`, ":3: invalid TOML"},
		{`"` + secret + `"`, `""`, ":3: password has 0 bytes"},
		{`"` + secret + `"`, `["a", "b", "c"]`, ":3: password is required"},
		{secret, secret + " ", ":3: password starts or ends"},
		{"# comment", "a:" + secret, ":1: invalid TOML"},
		{"# comment", secret + " = 'read'", ":1: expected a table"},
		{"role =", secret + " =", ":4: unknown setting"},
		{"read", secret, ":4: role is required"},
		{"role = \"read\"\n", "role = \"read\"\nrole = \"admin\"\n", ":5: invalid TOML"},
		{"prefixes", "[a]\nprefixes", ":5: invalid TOML"},
		{"prefixes", "# prefixes", ":2: prefixes is required"},
		{`["a:"]`, "[]", ":5: prefixes is required"},
		{`"a:"`, `"a:*"`, ":5: a prefix ends with *"},
		{`"a:"`, `"a:", ""`, ":5: the prefix \"\" permits every key"},
		{`"a:"`, `"a:\u0000"`, ":5: a prefix contains a control character"},
		{"[a]", `["a:b"]`, ":2: a user name must"},
		{"[a]", "[a.b]", ":2: unknown setting"},
		{"[a]", "[[a]]", ":2: expected a table"},
	} {
		_, err := access.LoadUsersFile(writePasswordFile(t, strings.Replace(valid, test.old, test.replacement, 1)), slog.Default())
		require.ErrorContains(t, err, test.expected)
		require.NotContains(t, err.Error(), secret)
	}
}

func TestReloadRevokesOnlyReducedRights(t *testing.T) {
	formatUser := func(passwords, role, prefixes string) string {
		return fmt.Sprintf("[a]\npassword = [%s]\nrole = %q\nprefixes = [%s]\n", passwords, role, prefixes)
	}
	for _, test := range []struct {
		content                   string
		isLoginValid, isUserValid bool
		expectedRole              access.Role
		expectedError             string
	}{
		{formatUser(`"old", "new"`, "admin", `"a", "b", "c"`), true, true, access.RoleAdmin, ""},
		{formatUser(`"new"`, "write", `"a", "b"`), false, true, access.RoleNone, ""},
		{formatUser(`"old"`, "read", `"a", "b"`), false, false, access.RoleReadOnly, ""},
		{formatUser(`"old"`, "write", `"a", "c"`), false, false, access.RoleReadWrite, ""},
		{"\n", true, true, access.RoleReadWrite, "is empty"},
		{"# nobody\n", false, false, access.RoleNone, ""},
		{formatUser(`"old"`, "root", `"a"`), true, true, access.RoleReadWrite, ":3: role"},
		{formatUser(`"o"`, "write", `"a"`), true, true, access.RoleReadWrite, ":2: password has 1 bytes"},
	} {
		synctest.Test(t, func(t *testing.T) {
			policy, path := accesstest.FollowUsers(t, formatUser(`"old"`, "write", `"a", "b"`))
			login := policy.Authenticate("a", "old")

			// A reload reads the file while it is incomplete.
			require.NoError(t, os.WriteFile(path, []byte("# users"), 0o600))
			time.Sleep(550 * time.Millisecond) // of the simulated clock
			require.NoError(t, os.WriteFile(path, []byte(test.content), 0o600))
			time.Sleep(1250 * time.Millisecond)

			require.Equal(t, test.isLoginValid, login.Validity.Err() == nil, test.content)
			require.Equal(t, test.isUserValid, login.GetContext().Err() == nil, test.content)
			require.Equal(t, test.expectedRole, policy.Authenticate("a", "old").GetRole(), test.content)
			if _, _, err := policy.InspectFiles(); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

// Package access holds the security policy that the client-facing listeners
// share: loopback by default, and passwords and TLS on any other address.
package access

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"log/slog"
	"slices"
	"time"
)

// Role is what an authenticated client may do. A higher role includes the lower.
type Role uint8

// The roles.
const (
	RoleNone Role = iota
	RoleReadOnly
	RoleReadWrite
	// RoleAdmin may also drain, remove and configure.
	RoleAdmin
)

// Policy says who may use a listener. The zero value requires neither a
// password nor TLS, and is valid only on loopback addresses and Unix sockets.
type Policy struct {
	// Password grants RoleAdmin.
	Password string
	// ReadOnlyPassword grants RoleReadOnly.
	ReadOnlyPassword string
	// PasswordFile and ReadOnlyPasswordFile, if not nil, have further passwords of each role.
	PasswordFile, ReadOnlyPasswordFile *PasswordFile
	// UsersFile, if not nil, has the named users.
	UsersFile *UsersFile
	// CertificateFile and KeyFile are the server's PEM files. They turn on TLS,
	// and are reloaded after FollowCertificate.
	CertificateFile, KeyFile string
	// Filter, if not nil, applies to TCP listeners.
	Filter *Filter

	certificates *certificateSource
}

// RequiresPassword reports whether a client must authenticate.
func (p Policy) RequiresPassword() bool {
	return p.Password != "" || p.ReadOnlyPassword != "" || p.PasswordFile != nil || p.ReadOnlyPasswordFile != nil || p.UsersFile != nil
}

// UsesTLS reports whether TCP listeners use TLS.
func (p Policy) UsesTLS() bool { return p.CertificateFile != "" }

// Authenticate compares passwords in constant time. The password and the read-only password are valid with
// any name. The empty password gives the login of a client that has not authenticated, as does a wrong one.
func (p Policy) Authenticate(name, password string) Login {
	if named := findCredential(p.UsersFile.getTable().byName[cmp.Or(name, defaultUserName)], password); named != nil {
		return named.Login
	}
	user := p.findBuiltInUser(password)
	return Login{user, user.ctx}
}

func (p Policy) findBuiltInUser(password string) *User {
	switch {
	case !p.RequiresPassword():
		return adminUser
	case password == "":
		return anonymousUser
	}
	readWrite, readOnly, _ := p.listPasswords() // the previous passwords stay in use
	switch isReadWrite, isReadOnly := matchPassword(readWrite, password), matchPassword(readOnly, password); {
	case isReadOnly: // a reload can put one password in both lists
		return readOnlyUser
	case isReadWrite:
		return adminUser
	}
	return anonymousUser
}

func (p Policy) listPasswords() (readWrite, readOnly []string, reloadErr error) {
	listRole := func(fixed string, file *PasswordFile) []string {
		passwords, err := file.listPasswords()
		if reloadErr = cmp.Or(reloadErr, err); fixed != "" {
			return append([]string{fixed}, passwords...)
		}
		return passwords
	}
	readWrite, readOnly = listRole(p.Password, p.PasswordFile), listRole(p.ReadOnlyPassword, p.ReadOnlyPasswordFile)
	return readWrite, readOnly, reloadErr
}

// matchPassword compares digests, so that not even the length leaks.
func matchPassword(accepted []string, actual string) bool {
	matchCount, actualDigest := 0, sha256.Sum256([]byte(actual))
	for _, expected := range accepted {
		expectedDigest := sha256.Sum256([]byte(expected))
		matchCount += subtle.ConstantTimeCompare(expectedDigest[:], actualDigest[:])
	}
	return matchCount > 0
}

// InspectFiles returns the number of accepted passwords, the expiry of the certificate
// if the policy follows one, and why a file cannot be reloaded. It reads no file.
func (p Policy) InspectFiles() (passwordCount int, expiresAt time.Time, err error) {
	readWrite, readOnly, err := p.listPasswords()
	users := p.UsersFile.getTable()
	if err = cmp.Or(err, users.reloadErr); p.certificates != nil {
		current := p.certificates.current.Load()
		expiresAt, err = current.certificate.Leaf.NotAfter, cmp.Or(current.reloadErr, err)
	}
	return len(readWrite) + len(readOnly) + len(users.passwords), expiresAt, err
}

// LogValue implements slog.LogValuer, and keeps the passwords out of logs.
func (p Policy) LogValue() slog.Value {
	return slog.GroupValue(slog.Bool("password", p.RequiresPassword()), slog.Bool("tls", p.UsesTLS()))
}

func (p Policy) validateSettings() error {
	if (p.CertificateFile == "") != (p.KeyFile == "") {
		return errors.New("TLS requires both a certificate file and a key file")
	}
	readWrite, readOnly, _ := p.listPasswords() // the previous passwords stay in use
	if slices.ContainsFunc(readWrite, func(password string) bool { return slices.Contains(readOnly, password) }) {
		return errors.New("the password and the read-only password must differ")
	}
	shared := slices.Concat(readWrite, readOnly)
	if slices.ContainsFunc(p.UsersFile.getTable().passwords, func(password string) bool { return slices.Contains(shared, password) }) {
		return errors.New("the passwords of the users file must differ from the password and the read-only password, which need no user name")
	}
	return nil
}

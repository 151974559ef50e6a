// Package access holds the security policy that the client-facing listeners
// share: loopback by default, and passwords and TLS on any other address.
package access

import (
	"cmp"
	"context"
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
	switch {
	case !p.RequiresPassword():
		return Login{adminUser, adminUser.ctx}
	case password == "":
		return Login{anonymousUser, anonymousUser.ctx}
	}
	switch readWrite, readOnly := matchPassword(p.Password, p.PasswordFile, password), matchPassword(p.ReadOnlyPassword, p.ReadOnlyPasswordFile, password); {
	case readOnly != nil:
		return Login{readOnlyUser, readOnly}
	case readWrite != nil:
		return Login{adminUser, readWrite}
	}
	return Login{anonymousUser, anonymousUser.ctx}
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

// matchPassword returns the Login.Validity of actual, or nil if that is neither fixed nor in file.
// It compares digests, so that not even the length leaks.
func matchPassword(fixed string, file *PasswordFile, actual string) context.Context {
	validity, fixedDigest, actualDigest := file.findValidity(actual), sha256.Sum256([]byte(fixed)), sha256.Sum256([]byte(actual))
	if subtle.ConstantTimeCompare(fixedDigest[:], actualDigest[:]) == 1 {
		return context.Background()
	}
	return validity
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
	return checkDistinctPasswords(readWrite, readOnly, p.UsersFile.getTable().passwords)
}

// checkDistinctPasswords takes the passwords of the two roles that need no user name, and those of the named users.
func checkDistinctPasswords(readWrite, readOnly, named []string) error {
	if slices.ContainsFunc(readWrite, func(password string) bool { return slices.Contains(readOnly, password) }) {
		return errors.New("the password and the read-only password must differ")
	}
	shared := slices.Concat(readWrite, readOnly)
	if slices.ContainsFunc(named, func(password string) bool { return slices.Contains(shared, password) }) {
		return errors.New("the passwords of the users file must differ from the password and the read-only password, which need no user name")
	}
	return nil
}

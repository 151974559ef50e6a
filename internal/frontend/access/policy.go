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
)

// Policy says who may use a listener. The zero value requires neither a
// password nor TLS, and is valid only on loopback addresses and Unix sockets.
type Policy struct {
	// Password grants RoleReadWrite.
	Password string
	// ReadOnlyPassword grants RoleReadOnly.
	ReadOnlyPassword string
	// PasswordFile and ReadOnlyPasswordFile, if not nil, have further passwords of each role.
	PasswordFile, ReadOnlyPasswordFile *PasswordFile
	// CertificateFile and KeyFile are the server's PEM files. They turn on TLS,
	// and are reloaded after FollowCertificate.
	CertificateFile, KeyFile string
	// Filter, if not nil, applies to TCP listeners.
	Filter *Filter

	certificates *certificateSource
}

// RequiresPassword reports whether a client must authenticate.
func (p Policy) RequiresPassword() bool {
	return p.Password != "" || p.ReadOnlyPassword != "" || p.PasswordFile != nil || p.ReadOnlyPasswordFile != nil
}

// UsesTLS reports whether TCP listeners use TLS.
func (p Policy) UsesTLS() bool { return p.CertificateFile != "" }

// Authenticate returns the role that password grants, in constant time. The
// empty password gives the role of a client that has not authenticated.
func (p Policy) Authenticate(password string) Role {
	switch {
	case !p.RequiresPassword():
		return RoleReadWrite
	case password == "":
		return RoleNone
	}
	readWrite, readOnly, _ := p.listPasswords() // the previous passwords stay in use
	switch isReadWrite, isReadOnly := matchPassword(readWrite, password), matchPassword(readOnly, password); {
	case isReadOnly: // a reload can put one password in both lists
		return RoleReadOnly
	case isReadWrite:
		return RoleReadWrite
	}
	return RoleNone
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
	if p.certificates != nil {
		current := p.certificates.current.Load()
		expiresAt, err = current.certificate.Leaf.NotAfter, cmp.Or(current.reloadErr, err)
	}
	return len(readWrite) + len(readOnly), expiresAt, err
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
	return nil
}

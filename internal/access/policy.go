// Package access holds the security policy that the client-facing listeners
// share: loopback by default, and passwords and TLS on any other address.
package access

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"log/slog"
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
	// CertificateFile and KeyFile are the server's PEM files. They turn on TLS,
	// and are reloaded when they change.
	CertificateFile, KeyFile string
}

// RequiresPassword reports whether a client must authenticate.
func (p Policy) RequiresPassword() bool { return p.Password != "" || p.ReadOnlyPassword != "" }

// UsesTLS reports whether TCP listeners use TLS.
func (p Policy) UsesTLS() bool { return p.CertificateFile != "" }

// Authenticate returns the role that password grants, in constant time. The
// empty password gives the role of a client that has not authenticated.
func (p Policy) Authenticate(password string) Role {
	isReadWrite, isReadOnly := matchPassword(p.Password, password), matchPassword(p.ReadOnlyPassword, password)
	switch {
	case isReadWrite || !p.RequiresPassword():
		return RoleReadWrite
	case isReadOnly:
		return RoleReadOnly
	}
	return RoleNone
}

// matchPassword compares digests, so that not even the length leaks.
func matchPassword(expected, actual string) bool {
	expectedDigest, actualDigest := sha256.Sum256([]byte(expected)), sha256.Sum256([]byte(actual))
	return subtle.ConstantTimeCompare(expectedDigest[:], actualDigest[:]) == 1 && expected != ""
}

// LogValue implements slog.LogValuer, and keeps the passwords out of logs.
func (p Policy) LogValue() slog.Value {
	return slog.GroupValue(slog.Bool("password", p.RequiresPassword()), slog.Bool("tls", p.UsesTLS()))
}

func (p Policy) validateSettings() error {
	if (p.CertificateFile == "") != (p.KeyFile == "") {
		return errors.New("TLS requires both a certificate file and a key file")
	}
	if p.Password != "" && p.Password == p.ReadOnlyPassword {
		return errors.New("the password and the read-only password must differ")
	}
	return nil
}

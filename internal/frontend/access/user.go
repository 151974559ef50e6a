package access

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"slices"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// defaultUserName is the user of a client that sends only a password, as in Redis.
const defaultUserName = "default"

// User is the identity of a client. Its rights can grow. A reload that reduces them
// revokes the User and creates another with the same name.
type User struct {
	name   string
	rights atomic.Pointer[rights]
	ctx    context.Context
	revoke context.CancelFunc
}

type rights struct {
	role  Role
	scope clientapi.KeyScope
}

// The users of the clients that are not in a users file. They are never revoked, but their passwords can be.
var (
	anonymousUser = newBuiltInUser(RoleNone)
	readOnlyUser  = newBuiltInUser(RoleReadOnly)
	adminUser     = newBuiltInUser(RoleAdmin)
)

func newBuiltInUser(role Role) *User {
	user := &User{ctx: context.Background()}
	user.rights.Store(&rights{role: role})
	return user
}

// GetName returns "" unless the user is from a users file.
func (u *User) GetName() string { return u.name }

// GetRole returns what the user may do.
func (u *User) GetRole() Role { return u.rights.Load().role }

// GetScope returns the keys that the user may name or see.
func (u *User) GetScope() clientapi.KeyScope { return u.rights.Load().scope }

// GetContext returns a context that ends when the user is revoked.
func (u *User) GetContext() context.Context { return u.ctx }

// Describe returns the subject of an error message about the user's rights.
func (u *User) Describe() string {
	if u == readOnlyUser {
		return "the read-only password"
	}
	return "user " + u.name
}

// Login is the result of an authentication.
type Login struct {
	*User
	// Validity ends when the user is revoked, or no longer has the password that the client sent.
	Validity context.Context
}

// credential is one password of a user.
type credential struct {
	Login
	digest [sha256.Size]byte
	revoke context.CancelFunc
}

// findCredential compares every digest, in constant time. It returns nil if none is that of password.
func findCredential(credentials []*credential, password string) (found *credential) {
	digest := sha256.Sum256([]byte(password))
	for _, candidate := range credentials {
		if subtle.ConstantTimeCompare(candidate.digest[:], digest[:]) == 1 {
			found = candidate
		}
	}
	return found
}

// updateCredentials returns the credentials of entry. It reuses those of previous that remain valid.
func updateCredentials(previous []*credential, entry userEntry) (updated []*credential) {
	var user *User
	if len(previous) > 0 && entry.role >= previous[0].GetRole() && entry.scope.ContainsScope(previous[0].GetScope()) {
		user = previous[0].User
	} else {
		user, previous = &User{name: entry.name}, nil
		user.ctx, user.revoke = context.WithCancel(context.Background())
	}
	user.rights.Store(&rights{entry.role, entry.scope})
	for _, password := range entry.passwords {
		kept := findCredential(previous, password)
		if kept == nil {
			kept = &credential{Login: Login{User: user}, digest: sha256.Sum256([]byte(password))}
			kept.Validity, kept.revoke = context.WithCancel(user.ctx)
		}
		updated = append(updated, kept)
	}
	return updated
}

// revokeCredentials revokes those of previous that are not in updated, and their user if updated has another or none.
func revokeCredentials(previous, updated []*credential) {
	for _, replaced := range previous {
		if len(updated) == 0 || updated[0].User != replaced.User {
			replaced.User.revoke()
		} else if !slices.Contains(updated, replaced) {
			replaced.revoke()
		}
	}
}

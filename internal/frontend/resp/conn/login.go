package conn

import (
	"context"
	"errors"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

var errRevoked = node.WrapUnavailable(errors.New("the password or the rights of this connection have changed; connect again"))

// GetUser returns the identity of the client.
func (c *Conn) GetUser() *access.User { return c.user }

// GetRole returns what the client may do.
func (c *Conn) GetRole() access.Role { return c.user.GetRole() }

// Authenticate makes the client the user of name and password, and reports whether there is one.
func (c *Conn) Authenticate(name, password string) bool {
	login := c.server.config.Access.Authenticate(name, password)
	if login.GetRole() == access.RoleNone {
		c.server.authenticationFailures.Add(1)
		return false
	}
	c.setLogin(login)
	return true
}

// ResetRole gives the client the role of a new connection.
func (c *Conn) ResetRole() { c.setLogin(c.server.config.Access.Authenticate("", "")) }

// setLogin makes the connection end with login. That also ends the transaction, the
// waiting commands and the handles that the client has started with its former rights.
func (c *Conn) setLogin(login access.Login) {
	if c.stopRevocation != nil {
		if c.user != login.User && c.GetRole() != access.RoleNone {
			c.WaitUntilIdle() // No command of the previous user outlasts its revocation.
		}
		c.stopRevocation()
	}
	c.user, c.stopRevocation = login.User, context.AfterFunc(login.Validity, c.revokeLogin)
	c.setRole(login.GetRole())
}

// revokeLogin starts no further command, and closes the connection as a stop does. The writes
// in progress thus get their replies, without which the client would resend them.
func (c *Conn) revokeLogin() {
	c.revokedAt.Store(new(time.Now()))
	c.beginStop()
	time.AfterFunc(abortAfter, c.abortCalls)
}

// CheckLogin returns the error of each command that follows a revocation.
func (c *Conn) CheckLogin() error {
	if c.revokedAt.Load() != nil {
		return errRevoked
	}
	return nil
}

package conn

import (
	"context"

	"github.com/roamkv/roamkv/internal/frontend/access"
)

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
		if c.user != login.User && c.user.GetName() != "" {
			c.WaitUntilIdle() // No command of the previous user outlasts its revocation.
		}
		c.stopRevocation()
	}
	c.user, c.stopRevocation = login.User, context.AfterFunc(login.Validity, c.abortCalls)
	c.setRole(login.GetRole())
}

package resp

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/roamkv/roamkv/internal/frontend/access"
)

const maxClientNameBytes = 256

var connectionCommands = []*command{
	{name: "ping", arity: -1, answer: answerPing},
	{name: "echo", arity: 2, answer: func(_ *connection, w *replyWriter, arguments []string) { w.writeBulk(arguments[0]) }},
	{name: "select", arity: 2, answer: answerSelect},
	{name: "auth", arity: -2, flags: allowedWithoutAuth, run: (*connection).runAuth},
	{name: "hello", arity: -1, flags: allowedWithoutAuth, run: (*connection).runHello},
	{name: "client", arity: -2, run: (*connection).runClient},
	{name: "quit", arity: -1, flags: allowedWithoutAuth | allowedInMulti, run: (*connection).runQuit},
	{name: "reset", arity: 1, flags: allowedWithoutAuth | allowedInMulti, run: (*connection).runReset},
}

func answerPing(_ *connection, w *replyWriter, arguments []string) {
	switch len(arguments) {
	case 0:
		w.writeStatus("PONG")
	case 1:
		w.writeBulk(arguments[0])
	default:
		w.writeError(newArityError("ping"))
	}
}

func answerSelect(_ *connection, w *replyWriter, arguments []string) {
	switch index, err := parseInteger(arguments[0]); {
	case err != nil:
		w.writeError(err)
	case index != 0:
		w.writeError(replyError("ERR DB index is out of range"))
	default:
		w.writeOK()
	}
}

// runAuth runs: AUTH [username] password. The password alone selects the role.
func (c *connection) runAuth(arguments []string, _ requestOptions) error {
	switch {
	case len(arguments) > 2:
		return errSyntax
	case len(arguments) == 1 && !c.server.config.Access.RequiresPassword():
		return replyError("ERR AUTH <password> called without any password configured for the default user. " +
			"Are you sure your configuration is correct?")
	}
	if err := c.checkPassword(arguments[len(arguments)-1]); err != nil {
		return err
	}
	c.getWriter().writeOK()
	return nil
}

func (c *connection) checkPassword(password string) error {
	role := c.server.config.Access.Authenticate(password)
	if role == access.RoleNone {
		c.server.authenticationFailures.Add(1)
		return errWrongPassword
	}
	c.setRole(role)
	return nil
}

// runHello runs: HELLO [version [AUTH username password] [SETNAME name]]
func (c *connection) runHello(arguments []string, _ requestOptions) error {
	isRESP3, name := c.output.isRESP3, c.name
	if len(arguments) > 0 {
		version, err := parseInteger(arguments[0])
		switch {
		case err != nil:
			return replyError("ERR Protocol version is not an integer or out of range")
		case version != 2 && version != 3:
			return replyError("NOPROTO unsupported protocol version")
		}
		isRESP3 = version == 3
		if err := c.applyHelloOptions(arguments[1:], &name); err != nil {
			return err
		}
	}
	if c.role == access.RoleNone {
		return replyError("NOAUTH HELLO must be called with the client already authenticated, otherwise the " +
			"HELLO <proto> AUTH <user> <pass> option can be used to authenticate the client and select the RESP " +
			"protocol version at the same time")
	}
	c.waitUntilIdle() // earlier replies keep the earlier protocol
	c.output.isRESP3, c.name = isRESP3, name
	c.writeHelloReply()
	return nil
}

func (c *connection) applyHelloOptions(options []string, name *string) (err error) {
	for len(options) > 0 && err == nil {
		switch option := strings.ToUpper(options[0]); {
		case option == "AUTH" && len(options) > 2:
			err, options = c.checkPassword(options[2]), options[3:]
		case option == "SETNAME" && len(options) > 1:
			err, options = setClientAttribute(name, "Client names", options[1]), options[2:]
		default:
			err = newError("ERR Syntax error in HELLO option '%s'", truncateArgument(options[0]))
		}
	}
	return err
}

func (c *connection) writeHelloReply() {
	w := &c.output
	w.writeMapHeader(7)
	w.writeBulkPair("server", "roamkv")
	w.writeBulkPair("version", compatibleRedisVersion)
	w.writeIntegerPair("proto", c.getProtocolVersion())
	w.writeIntegerPair("id", int64(c.id))
	w.writeBulkPair("mode", "standalone")
	w.writeBulkPair("role", "master")
	w.writeBulk("modules")
	w.writeArrayHeader(0)
}

func (c *connection) getProtocolVersion() int64 {
	if c.output.isRESP3 {
		return 3
	}
	return 2
}

func setClientAttribute(attribute *string, description, value string) error {
	if len(value) > maxClientNameBytes {
		return newError("ERR %s cannot exceed %d bytes", description, maxClientNameBytes)
	}
	if strings.ContainsFunc(value, func(character rune) bool { return character < '!' || character > '~' }) {
		return newError("ERR %s cannot contain spaces, newlines or special characters.", description)
	}
	*attribute = strings.Clone(value)
	return nil
}

func (c *connection) runClient(arguments []string, _ requestOptions) (err error) {
	w := c.getWriter()
	switch subcommand, count := strings.ToUpper(arguments[0]), len(arguments)-1; {
	case subcommand == "ID" && count == 0:
		w.writeInteger(int64(c.id))
		return nil
	case subcommand == "GETNAME" && count == 0:
		w.writeOptionalBulk(c.name, c.name != "")
		return nil
	case subcommand == "INFO" && count == 0:
		w.writeText(fmt.Sprintf("id=%d addr=%s laddr=%s name=%s db=0 resp=%d lib-name=%s lib-ver=%s\n", c.id,
			c.socket.RemoteAddr(), c.socket.LocalAddr(), c.name, c.getProtocolVersion(), c.libraryName, c.libraryVersion))
		return nil
	case subcommand == "SETNAME" && count == 1:
		err = setClientAttribute(&c.name, "Client names", arguments[1])
	case subcommand == "SETINFO" && count == 2 && strings.EqualFold(arguments[1], "lib-name"):
		c.waitUntilIdle()
		err = cmp.Or(setClientAttribute(&c.libraryName, "lib-name", arguments[2]), c.library.SetLibraryName(arguments[2]))
	case subcommand == "SETINFO" && count == 2 && strings.EqualFold(arguments[1], "lib-ver"):
		c.waitUntilIdle()
		err = cmp.Or(setClientAttribute(&c.libraryVersion, "lib-ver", arguments[2]), c.library.SetLibraryVersion(c.libraryVersion))
	case (subcommand == "NO-EVICT" || subcommand == "NO-TOUCH") && count == 1: // nothing is ever evicted
	default:
		return newSubcommandError("CLIENT", arguments[0])
	}
	if err == nil {
		c.getWriter().writeOK()
	}
	return err
}

func newSubcommandError(name, subcommand string) error {
	return newError("ERR unknown subcommand or wrong number of arguments for '%s' in '%s'", truncateArgument(subcommand), name)
}

func (c *connection) runQuit([]string, requestOptions) error {
	c.getWriter().writeOK()
	c.isClosing = true
	return nil
}

// runReset returns the connection to its first state. Its handles stay.
func (c *connection) runReset([]string, requestOptions) error {
	c.waitUntilIdle()
	c.transaction, c.name, c.output.isRESP3 = transaction{}, "", false
	c.setRole(c.server.config.Access.Authenticate(""))
	c.output.writeStatus("RESET")
	return nil
}

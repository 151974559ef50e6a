package command

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
)

const maxClientNameBytes = 256

var connectionCommands = []*command{
	{name: "ping", arity: -1, answer: answerPing},
	{name: "echo", arity: 2, answer: func(_ *client, w *codec.Writer, arguments []string) { w.WriteBulk(arguments[0]) }},
	{name: "select", arity: 2, answer: answerSelect},
	{name: "auth", arity: -2, flags: allowedWithoutAuth, run: (*client).runAuth},
	{name: "hello", arity: -1, flags: allowedWithoutAuth, run: (*client).runHello},
	{name: "client", arity: -2, run: (*client).runClient},
	{name: "quit", arity: -1, flags: allowedWithoutAuth | allowedInMulti, run: (*client).runQuit},
	{name: "reset", arity: 1, flags: allowedWithoutAuth | allowedInMulti, run: (*client).runReset},
	{name: "roam.unordered", arity: 1, run: (*client).runUnordered},
}

func answerPing(_ *client, w *codec.Writer, arguments []string) {
	switch len(arguments) {
	case 0:
		w.WriteStatus("PONG")
	case 1:
		w.WriteBulk(arguments[0])
	default:
		w.WriteError(newArityError("ping"))
	}
}

func answerSelect(_ *client, w *codec.Writer, arguments []string) {
	switch index, err := parseInteger(arguments[0]); {
	case err != nil:
		w.WriteError(err)
	case index != 0:
		w.WriteError(codec.Error("ERR DB index is out of range"))
	default:
		w.WriteOK()
	}
}

// runAuth runs: AUTH [username] password
func (c *client) runAuth(arguments []string, _ requestOptions) error {
	switch {
	case len(arguments) > 2:
		return errSyntax
	case len(arguments) == 1 && !c.service.config.Access.RequiresPassword():
		return codec.Error("ERR AUTH <password> called without any password configured for the default user. " +
			"Are you sure your configuration is correct?")
	}
	var name string
	if len(arguments) == 2 {
		name = arguments[0]
	}
	if err := c.checkPassword(name, arguments[len(arguments)-1]); err != nil {
		return err
	}
	c.GetWriter().WriteOK()
	return nil
}

func (c *client) checkPassword(name, password string) error {
	if !c.Authenticate(name, password) {
		return errWrongPassword
	}
	return nil
}

// runHello runs: HELLO [version [AUTH username password] [SETNAME name]]
func (c *client) runHello(arguments []string, _ requestOptions) error {
	isRESP3, name := c.Output.IsRESP3, c.name
	if len(arguments) > 0 {
		version, err := parseInteger(arguments[0])
		switch {
		case err != nil:
			return codec.Error("ERR Protocol version is not an integer or out of range")
		case version != 2 && version != 3:
			return codec.Error("NOPROTO unsupported protocol version")
		}
		isRESP3 = version == 3
		if err := c.applyHelloOptions(arguments[1:], &name); err != nil {
			return err
		}
	}
	if c.GetRole() == access.RoleNone {
		return codec.Error("NOAUTH HELLO must be called with the client already authenticated, otherwise the " +
			"HELLO <proto> AUTH <user> <pass> option can be used to authenticate the client and select the RESP " +
			"protocol version at the same time")
	}
	c.WaitUntilIdle() // earlier replies keep the earlier protocol
	c.Output.IsRESP3, c.name = isRESP3, name
	c.writeHelloReply()
	return nil
}

func (c *client) applyHelloOptions(options []string, name *string) (err error) {
	for len(options) > 0 && err == nil {
		switch option := strings.ToUpper(options[0]); {
		case option == "AUTH" && len(options) > 2:
			err, options = c.checkPassword(options[1], options[2]), options[3:]
		case option == "SETNAME" && len(options) > 1:
			err, options = setClientAttribute(name, "Client names", options[1]), options[2:]
		default:
			err = codec.NewError("ERR Syntax error in HELLO option '%s'", truncateArgument(options[0]))
		}
	}
	return err
}

func (c *client) writeHelloReply() {
	w := c.GetWriter()
	w.IsRESP3 = c.Output.IsRESP3
	w.WriteMapHeader(7)
	w.WriteBulkPair("server", "roamkv")
	w.WriteBulkPair("version", compatibleRedisVersion)
	w.WriteIntegerPair("proto", c.getProtocolVersion())
	w.WriteIntegerPair("id", int64(c.GetID()))
	w.WriteBulkPair("mode", "standalone")
	w.WriteBulkPair("role", "master")
	w.WriteBulk("modules")
	w.WriteArrayHeader(0)
}

func (c *client) getProtocolVersion() int64 {
	if c.Output.IsRESP3 {
		return 3
	}
	return 2
}

func setClientAttribute(attribute *string, description, value string) error {
	if len(value) > maxClientNameBytes {
		return codec.NewError("ERR %s cannot exceed %d bytes", description, maxClientNameBytes)
	}
	if strings.ContainsFunc(value, func(character rune) bool { return character < '!' || character > '~' }) {
		return codec.NewError("ERR %s cannot contain spaces, newlines or special characters.", description)
	}
	*attribute = strings.Clone(value)
	return nil
}

func (c *client) runClient(arguments []string, _ requestOptions) (err error) {
	w := c.GetWriter()
	switch subcommand, count := strings.ToUpper(arguments[0]), len(arguments)-1; {
	case subcommand == "ID" && count == 0:
		w.WriteInteger(int64(c.GetID()))
		return nil
	case subcommand == "GETNAME" && count == 0:
		w.WriteOptionalBulk(c.name, c.name != "")
		return nil
	case subcommand == "INFO" && count == 0:
		remote, local := c.GetAddresses()
		w.WriteText(fmt.Sprintf("id=%d addr=%s laddr=%s name=%s db=0 resp=%d lib-name=%s lib-ver=%s\n", c.GetID(),
			remote, local, c.name, c.getProtocolVersion(), c.libraryName, c.libraryVersion))
		return nil
	case subcommand == "SETNAME" && count == 1:
		err = setClientAttribute(&c.name, "Client names", arguments[1])
	case subcommand == "SETINFO" && count == 2 && strings.EqualFold(arguments[1], "lib-name"):
		c.WaitUntilIdle()
		err = cmp.Or(setClientAttribute(&c.libraryName, "lib-name", arguments[2]), c.Library.SetLibraryName(arguments[2]))
	case subcommand == "SETINFO" && count == 2 && strings.EqualFold(arguments[1], "lib-ver"):
		c.WaitUntilIdle()
		err = cmp.Or(setClientAttribute(&c.libraryVersion, "lib-ver", arguments[2]), c.Library.SetLibraryVersion(c.libraryVersion))
	case (subcommand == "NO-EVICT" || subcommand == "NO-TOUCH") && count == 1: // nothing is ever evicted
	default:
		return newSubcommandError("CLIENT", arguments[0])
	}
	if err == nil {
		c.GetWriter().WriteOK()
	}
	return err
}

func newSubcommandError(name, subcommand string) error {
	return codec.NewError("ERR unknown subcommand or wrong number of arguments for '%s' in '%s'", truncateArgument(subcommand), name)
}

func (c *client) runQuit([]string, requestOptions) error {
	c.GetWriter().WriteOK()
	c.CloseAfterReply()
	return nil
}

// runReset returns the connection to its first state. Its handles stay.
func (c *client) runReset([]string, requestOptions) error {
	c.SetUnordered(false)
	c.transaction, c.name, c.Output.IsRESP3 = transaction{}, "", false
	c.ResetRole()
	c.GetWriter().WriteStatus("RESET")
	return nil
}

// runUnordered runs: ROAM.UNORDERED
func (c *client) runUnordered([]string, requestOptions) error {
	c.SetUnordered(true)
	c.GetWriter().WriteOK()
	return nil
}

package goredis

import (
	"bytes"
	"errors"
	"net"
	"strconv"
	"strings"
	"syscall"
)

const fullDuplexAdvice = "RequestIDHook cannot change the commands of an AutoPipeline with FullDuplex; set FullDuplex to false"

// errWriteWithoutID is no redis.Error, so that go-redis discards the connection, and no net.Error, so that it does not retry.
var errWriteWithoutID = errors.New("the connection has refused to send a write without a request id: call AddHook before WithTimeout and Conn; " + fullDuplexAdvice)

// maxNameBytes exceeds the name of every command.
const maxNameBytes = 32

// guardedConn fails instead of sending a write that has bypassed the hook. go-redis sends only arrays of bulk strings.
type guardedConn struct {
	net.Conn
	hasFailed, isInTransaction bool
	// expectsName is set until the name after the command's prefixes. skipsToken is set after ROAM.FENCED.
	expectsName, skipsToken bool
	// text is the part so far of a line with a length, or of an argument that may be a name.
	text []byte
	// remainingBytes are missing of the current argument and its line end.
	remainingBytes int
}

// guardedSocket keeps the descriptor visible, through which go-redis checks its idle connections.
type guardedSocket struct {
	*guardedConn
	syscall.Conn
}

func guardConnection(dialed net.Conn) net.Conn {
	guarded := &guardedConn{Conn: dialed}
	if socket, isSocket := dialed.(syscall.Conn); isSocket {
		return guardedSocket{guarded, socket}
	}
	return guarded
}

// NetConn returns the wrapped connection, as that of TLS does.
func (c *guardedConn) NetConn() net.Conn { return c.Conn }

func (c *guardedConn) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0 && !c.hasFailed; {
		if c.remainingBytes > 0 {
			rest = c.scanArgument(rest)
		} else {
			rest = c.scanLength(rest)
		}
	}
	if c.hasFailed {
		return 0, errWriteWithoutID
	}
	return c.Conn.Write(data)
}

func (c *guardedConn) scanLength(data []byte) (rest []byte) {
	line, rest, isComplete := bytes.Cut(data, []byte("\n"))
	if c.text = append(c.text, line...); !isComplete {
		return nil
	}
	if digits, isArgument := bytes.CutPrefix(c.text, []byte("$")); isArgument {
		length, _ := strconv.Atoi(string(bytes.TrimSpace(digits))) // go-redis has formatted it
		c.remainingBytes = length + len("\r\n")
	} else {
		c.expectsName, c.skipsToken = true, false
	}
	c.text = c.text[:0]
	return rest
}

func (c *guardedConn) scanArgument(data []byte) (rest []byte) {
	size := min(len(data), c.remainingBytes)
	if c.expectsName {
		c.text = append(c.text, data[:min(size, maxNameBytes-len(c.text))]...)
	}
	if c.remainingBytes -= size; c.remainingBytes == 0 && c.expectsName {
		c.checkName(strings.ToLower(string(bytes.TrimSpace(c.text))))
		c.text = c.text[:0]
	}
	return data[size:]
}

// checkName ignores the commands of a transaction, of which only one has the request id.
func (c *guardedConn) checkName(name string) {
	switch {
	case c.skipsToken, name == "roam.confirmed":
		c.skipsToken = false
	case name == "roam.fenced":
		c.skipsToken = true
	default:
		c.expectsName, c.hasFailed = false, writeCommands[name] && !c.isInTransaction
		c.isInTransaction = name == "multi" || c.isInTransaction && name != "exec" && name != "discard" && name != "reset"
	}
}

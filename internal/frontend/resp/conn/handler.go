package conn

import (
	"net"

	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// Handler runs the commands of one connection. The connection calls it under its mutex.
type Handler interface {
	// PrefetchKeys precedes the calls of RunCommand for commands.
	PrefetchKeys(commands [][]string)
	// RunCommand writes the reply of a command, or queues a call for it. The elements of line alias the input buffer.
	RunCommand(line []string)
	// RefuseCommand replaces RunCommand for a command that is too large to parse. Its name is "" if unknown.
	RefuseCommand(name string, err error)
	GetTransaction() Transaction
	// RecordSlowCommand precedes the reply of a call that has reached Config.SlowLogThreshold.
	RecordSlowCommand(slow SlowCommand)
	// HandleWakeup follows each raise of the connection's GetWakeup.
	HandleWakeup()
	// ReleaseInput drops every reference to the input buffer.
	ReleaseInput()
	// ReleaseHandles ends the handles that end with the connection.
	ReleaseHandles()
	// Close frees the handler's memory after the last reply.
	Close()
}

// Transaction is what a connection needs to know of WATCH and MULTI.
type Transaction struct {
	IsWatching, IsOpen bool
	// Size is the memory of the queued commands.
	Size int
}

func (t Transaction) isStarted() bool { return t.IsOpen || t.IsWatching }

// GetID returns a number that is unique in the process.
func (c *Conn) GetID() uint64 { return c.id }

// GetAddresses returns both ends of the socket.
func (c *Conn) GetAddresses() (remote, local net.Addr) {
	return c.socket.RemoteAddr(), c.socket.LocalAddr()
}

// GetBatchCount returns the number of reads so far. Commands of one read were sent without awaiting each other's replies.
func (c *Conn) GetBatchCount() uint64 { return c.batchCount }

// ListLaterCommands returns those that follow the current command in its window. They alias the input buffer.
func (c *Conn) ListLaterCommands() [][]string { return c.laterCommands }

// GetWakeup returns the signal that causes a call of HandleWakeup. Any goroutine may raise it.
func (c *Conn) GetWakeup() wakeup.Signal { return c.wake }

// CloseAfterReply makes the current command the last.
func (c *Conn) CloseAfterReply() { c.isClosing = true }

// HasCall reports whether a request for key is in progress.
func (c *Conn) HasCall(key string) bool { return c.pipeline.hasKey(key) }

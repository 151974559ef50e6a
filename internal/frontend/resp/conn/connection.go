// Package conn runs the connections of the Redis protocol: their sockets, the order of their replies,
// their memory, and their end. It knows no command, and passes each to a Handler.
//
// A connection has two goroutines and none per command. The reader parses
// everything that one read returned, lets the handler answer local reads at once and submit the
// rest to the node, and flushes the node and the socket once. The responder
// writes the replies of submitted commands as they complete, in order unless they are numbered.
package conn

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/frontend/resp/goredis"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

const (
	// The input buffer starts small and doubles whenever a read fills it. After a
	// large command, buffers return to at most maxRetainedBytes. The budget does
	// not count the initial size.
	initialBufferBytes = 4 << 10
	maxRetainedBytes   = 256 << 10
	// outputFlushBytes of replies are sent without waiting for the end of a batch.
	outputFlushBytes = 128 << 10

	// Until it has authenticated, a client has little time and little memory.
	authenticationTimeout   = 10 * time.Second
	maxUnauthenticatedBytes = 16 << 10
	// lingerTimeout is how long a closing connection discards input, so that
	// the kernel does not answer it with a reset that destroys the last reply.
	lingerTimeout = 2 * time.Second
)

// lastConnectionID is shared by all servers, because a node can have several and tells their acquires apart by it.
var lastConnectionID atomic.Uint64

// Conn is one client. Its exported methods and fields are for its Handler, which runs under its mutex.
type Conn struct {
	server *Server
	id     uint64
	socket *socket
	usage  *usage
	// stream is socket, or TLS over it.
	stream net.Conn
	// ctx ends when no more input will be read.
	ctx    context.Context
	cancel context.CancelFunc
	// stopping ends once the connection must close between two pipelines: at a stop of the server, or at revokedAt.
	stopping  context.Context
	beginStop context.CancelFunc
	revokedAt atomic.Pointer[time.Time]
	// wake is raised when the responder has work.
	wake    wakeup.Signal
	handler Handler
	parser  codec.Parser
	link    goredis.Link
	// burst belongs to the goroutine that reads.
	burst burst
	// skipped, if not nil, finds the end of an oversized command. It belongs to the same goroutine.
	skipped *codec.Scanner

	// mutex guards the fields below. The node never takes it, so it may be held
	// during calls of the node.
	mutex sync.Mutex
	// pipelineShrank is signalled when calls leave the pipeline.
	pipelineShrank sync.Cond
	pipeline       pipeline
	numbering      replyNumbering
	// pageSlot has an element while the connection holds a page of changes.
	pageSlot chan struct{}
	// Output holds the replies that precede every call in the pipeline.
	Output         codec.Writer
	needsNodeFlush bool
	isClosing      bool
	isBroken       bool
	// isOutputBlocked is set while commands are refused, because the client reads no replies until it has written more.
	isOutputBlocked bool
	// hasPendingInput is set while input has been read whose commands have not all started.
	hasPendingInput bool
	// inputBytes is the memory of the input buffer and of the parser, and
	// chargedBytes what updateUsage has charged in all.
	inputBytes, chargedBytes int
	// recentResultBytes is a decaying maximum of the results of submitted reads, or
	// 0 before the first.
	recentResultBytes int

	// Library is what the connection has shown of its client library.
	Library *goredis.Client
	user    *access.User
	// stopRevocation keeps the revocation of user from closing the connection.
	stopRevocation func() bool
	// role is that of user when the client authenticated.
	role         access.Role
	unsentTokens []unsentToken
	// Running describes the current command to the calls that it starts.
	Running CommandSummary
	// laterCommands follow the current command in its window.
	laterCommands [][]string
	// stalledAt is when the reader began to wait for the first call in the pipeline, or zero.
	stalledAt time.Time
	// receivedBytesAtStall is the budget's receivedBytes at stalledAt.
	receivedBytesAtStall int64
	waits                waitScope
	// batchCount counts the reads of input.
	batchCount uint64
	// ranCommandsAt is when the reader last finished a window of commands.
	ranCommandsAt time.Time
	// replyTimer ends a delay of the replies. It is nil before the first.
	replyTimer *time.Timer
	// authenticationTimer closes the connection. It is nil while the client has a role.
	authenticationTimer *time.Timer
}

func newConnection(server *Server, socket *socket, tlsConfig *tls.Config) *Conn {
	server.acceptedConnections.Add(1)
	c := &Conn{
		server: server, id: lastConnectionID.Add(1), socket: socket, stream: socket, usage: socket.usage,
		wake: wakeup.NewSignal(), link: socket.age.link,
	}
	c.Library = server.resendGuard.NewClient(getHost(socket.RemoteAddr()), socket, server.node.GetTimeout())
	if tlsConfig != nil {
		c.stream, c.link.RecordBytes = tls.Server(socket, tlsConfig), goRecordBytes
	}
	c.pipelineShrank.L, c.Output.FlushIfLarge = &c.mutex, c.flushLargeOutput
	c.ctx, c.cancel = context.WithCancel(server.ctx)
	c.stopping, c.beginStop = context.WithCancel(server.stopping)
	c.pageSlot = make(chan struct{}, 1)
	c.ResetRole()
	c.handler = server.newHandler(c)
	return c
}

// serveClient runs the connection until it has closed.
func (c *Conn) serveClient() {
	defer c.server.openConnections.Add(-1)
	defer c.Library.Close()
	c.server.poller.addSocket(c.socket.age)
	defer c.server.poller.removeSocket(c.socket.age)
	defer context.AfterFunc(c.server.ctx, c.abortCalls)()
	isServing, stopResponder := context.WithCancel(context.Background())
	defer c.beginStop()
	defer context.AfterFunc(c.stopping, func() { c.followStop(isServing) })()
	var responder sync.WaitGroup
	responder.Go(func() { c.runResponder(isServing.Done()) })

	if c.completeHandshake() == nil {
		c.readCommands()
	}
	c.cancel()

	c.mutex.Lock()
	if c.pipeline.count > 0 {
		c.server.throttle.activateIfBacklogged()
	}
	c.WaitUntilIdle()
	c.handler.ReleaseHandles()
	c.flushOutput()
	c.mutex.Unlock()
	stopResponder()
	responder.Wait()
	c.socket.discardUnread()
	c.usage.addBurstBytes(-c.burst.held.size)
	c.mutex.Lock()
	c.parser, c.Output, c.inputBytes, c.burst = codec.Parser{}, codec.Writer{}, 0, burst{}
	c.handler.Close()
	c.updateUsage()
	c.mutex.Unlock()
	c.closeStream()
	c.stopRevocation()
	c.stopAuthenticationTimer()
}

func (c *Conn) completeHandshake() error {
	secure, isSecure := c.stream.(*tls.Conn)
	if !isSecure {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, authenticationTimeout)
	defer cancel()
	return secure.HandshakeContext(ctx)
}

// runBatch runs the complete commands in input.
func (c *Conn) runBatch(input []byte) (consumed int) {
	var window [clientapi.MaxPrefetchKeys][]string
	wasIdle := c.pipeline.count == 0
	if c.batchCount++; c.batchCount == 1 && len(input) > 0 && input[0] != '*' {
		c.Library.RecordInlineCommand()
	}
	for !c.isClosing {
		if consumed += c.skipOversizedCommand(input[consumed:]); c.skipped != nil {
			break
		}
		commands, size, err := c.parseWindow(window[:0], input[consumed:])
		consumed += size
		c.Library.RecordWindow(len(commands), size)
		c.burst.unparsed, c.burst.windowLength = input[consumed:], len(commands)
		c.runWindow(commands)
		if err != nil && !c.isClosing {
			c.server.protocolErrors.Add(1)
			if c.refuseOversizedCommand(err) {
				continue
			}
			c.runNumbered(func() { c.GetWriter().WriteError(err) })
			c.isClosing = true
		}
		if size == 0 {
			break
		}
	}
	c.hasPendingInput, c.burst.unparsed = consumed < len(input) || c.burst.held.size > 0 || c.skipped != nil || c.isClosing, nil
	if wasIdle && c.mayDelayReplies() {
		c.delayReplies()
	} else {
		c.flushOutput()
	}
	return consumed
}

// parseWindow parses commands up to the capacity of window. Before
// authentication it parses one, which may raise the limit for the next.
func (c *Conn) parseWindow(window [][]string, input []byte) (commands [][]string, consumed int, err error) {
	c.parser.ReleaseArguments()
	for len(window) < cap(window) && (len(window) == 0 || c.role != access.RoleNone) {
		arguments, size, err := c.parser.ParseCommand(input[consumed:], c.getRequestLimit())
		if size == 0 {
			return window, consumed, err
		}
		if consumed += size; len(arguments) > 0 {
			window = append(window, arguments)
		}
	}
	return window, consumed, nil
}

func (c *Conn) runWindow(commands [][]string) {
	if len(commands) == 0 {
		return
	}
	c.endIfAbandoned()
	c.server.commands.Add(uint64(len(commands)))
	c.handler.PrefetchKeys(commands)
	defer func() { c.laterCommands = nil }()
	for index, arguments := range commands {
		c.laterCommands = commands[index+1:]
		if size := c.handler.GetTransaction().Size; size > smallBytes {
			c.waitForCapacity(c.ctx, c.recentResultBytes+size)
		} else {
			_ = c.WaitForReplyCapacity(c.recentResultBytes + size) // after an error, the command's call is refused
		}
		if c.isClosing || c.ctx.Err() != nil {
			return
		}
		c.Library.RecordCommand(arguments)
		c.runNumbered(func() { c.handler.RunCommand(arguments) })
		c.adaptErrors()
		c.applyBackpressure()
	}
	c.ranCommandsAt = time.Now()
}

func (c *Conn) getRequestLimit() int {
	if c.role == access.RoleNone {
		return min(maxUnauthenticatedBytes, c.server.config.MaxRequestBytes)
	}
	return c.server.config.MaxRequestBytes
}

// setRole also starts or stops the limits before authentication. It never restarts a running timer.
func (c *Conn) setRole(role access.Role) {
	if c.role = role; role != access.RoleNone {
		c.stopAuthenticationTimer()
		c.socket.setMaxBacklogBytes(c.server.config.MaxOutputBytes)
	} else if c.authenticationTimer == nil {
		c.authenticationTimer = time.AfterFunc(authenticationTimeout, c.abortCalls)
		c.socket.setMaxBacklogBytes(min(maxUnauthenticatedBytes, c.server.config.MaxOutputBytes))
	}
}

func (c *Conn) stopAuthenticationTimer() {
	if c.authenticationTimer != nil {
		c.authenticationTimer.Stop()
		c.authenticationTimer = nil
	}
}

// flushNode starts the submitted requests.
func (c *Conn) flushNode() {
	if c.needsNodeFlush {
		c.needsNodeFlush = false
		c.server.node.Flush()
	}
}

// flushOutput also sends the replies that are ready.
func (c *Conn) flushOutput() {
	if c.endReplyDelay() {
		c.wake.Raise()
	}
	c.flushNode()
	var err error
	sendSize := len(c.Output.Buffer) - c.countHeldBytes()
	hasOutput, held := sendSize > 0 && !c.isBroken, c.Output.Buffer[sendSize:]
	if len(held) == 0 && c.pipeline.count == 0 && !c.hasPendingInput {
		c.Library.RecordAnswered()
	}
	if hasOutput {
		_, err = c.stream.Write(c.Output.Buffer[:sendSize])
	}
	if sendSize > 0 || len(held) == 0 {
		c.Output.ResetBuffer(c.getMaxIdleBufferBytes())
		c.Output.Buffer = append(c.Output.Buffer, held...)
	}
	c.dropSentTokens()
	c.updateUsage()
	c.endWaitsIfStalled()
	if (hasOutput || c.isOutputBlocked) && err == nil {
		err = c.waitForBacklog()
	}
	if err != nil {
		c.handleSocketError(err)
	}
}

func (c *Conn) handleSocketError(err error) {
	if errors.Is(err, errSlowClient) && !c.isBroken {
		c.server.slowClients.Add(1)
		c.server.slowClientWarnings.Do(func() {
			c.server.config.Logger.Warn("disconnecting a Redis client that does not read its replies or finish its command",
				"client", c.socket.RemoteAddr(), "max_output_bytes", c.server.config.MaxOutputBytes,
				"max_client_memory_bytes", c.server.config.MaxMemoryBytes)
		})
	}
	c.isClosing, c.isBroken = true, true
	c.cancel()
	_ = c.socket.Close()
}

// abortCalls makes both goroutines finish promptly.
func (c *Conn) abortCalls() {
	_ = c.socket.Close()
	c.cancel()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosing = true
	c.cancelCalls(func(*node.Request) bool { return true })
}

// closeStream closes the connection after the client has received every reply.
// Errors only mean that the client has gone.
func (c *Conn) closeStream() {
	defer c.socket.Close()
	err := c.socket.waitUntilSent()
	c.mutex.Lock()
	c.discardUnsentTokens()
	c.mutex.Unlock()
	if err != nil {
		return
	}
	if secure, isSecure := c.stream.(*tls.Conn); isSecure {
		_ = secure.CloseWrite()
	}
	_ = c.socket.Conn.(interface{ CloseWrite() error }).CloseWrite()
	lingerTime := lingerTimeout
	if c.isStopping() {
		// A stop does not wait for idle clients, which notice a close only at their next command.
		lingerTime -= c.socket.getOutputAge()
	}
	_ = c.socket.SetReadDeadline(time.Now().Add(lingerTime))
	_, _ = io.Copy(io.Discard, c.socket.Conn)
}

package resp

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/resp/goredis"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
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
	lingerTimeout       = 2 * time.Second
	lingerCheckInterval = 50 * time.Millisecond
)

// lastConnectionID is shared by all servers, because a node can have several and tells their acquires apart by it.
var lastConnectionID atomic.Uint64

// connection is one client.
type connection struct {
	// prefetchKeys saves runWindow an allocation.
	prefetchKeys [clientapi.MaxPrefetchKeys]string

	server *Server
	id     uint64
	socket *socket
	usage  *usage
	// stream is socket, or TLS over it.
	stream net.Conn
	// ctx ends when no more input will be read.
	ctx    context.Context
	cancel context.CancelFunc
	inbox  *inbox
	parser parser

	eventSubscriber node.EventSubscriber

	// mutex guards the fields below. The node never takes it, so it may be held
	// during calls of the node.
	mutex sync.Mutex
	// pipelineShrank is signalled when calls leave the pipeline.
	pipelineShrank sync.Cond
	pipeline       pipeline
	// output holds the replies that precede every call in the pipeline.
	output         replyWriter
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

	role                              access.Role
	name, libraryName, libraryVersion string
	transaction                       transaction
	library                           *goredis.Client
	// autoReleased holds the handles that end with the connection.
	autoReleased map[*acquisition]struct{}
	unsentTokens []unsentToken
	// stalledAt is when the reader began to wait for the first call in the pipeline, or zero.
	stalledAt time.Time
	// receivedBytesAtStall is the budget's receivedBytes at stalledAt.
	receivedBytesAtStall int64
	waits                waitScope
	// batchCount counts the reads of input.
	batchCount uint64
	// ranCommandsAt is when the reader last finished a window of commands.
	ranCommandsAt time.Time
	// authenticationTimer closes the connection. It is nil while the client has a role.
	authenticationTimer *time.Timer

	// The scratch space of a local read, which would otherwise be allocated.
	localInvocation invocation
	localResults    [1]record.Result
}

func newConnection(server *Server, socket *socket, tlsConfig *tls.Config) *connection {
	server.acceptedConnections.Add(1)
	c := &connection{
		server: server, id: lastConnectionID.Add(1), socket: socket, stream: socket, usage: socket.usage,
		inbox: &inbox{wake: wakeup.NewSignal()},
	}
	c.library = server.resendGuard.NewClient(getHost(socket.RemoteAddr()), socket, server.node.GetTimeout())
	if tlsConfig != nil {
		c.stream = tls.Server(socket, tlsConfig)
	}
	c.pipelineShrank.L, c.output.flushIfLarge = &c.mutex, c.flushLargeOutput
	c.ctx, c.cancel = context.WithCancel(server.ctx)
	c.setRole(server.config.Access.Authenticate(""))
	return c
}

// serveClient runs the connection until it has closed.
func (c *connection) serveClient() {
	defer c.server.openConnections.Add(-1)
	defer c.library.Close()
	c.server.poller.addSocket(c.socket.age)
	defer c.server.poller.removeSocket(c.socket.age)
	defer context.AfterFunc(c.server.ctx, c.abortCalls)()
	isServing, stopResponder := context.WithCancel(context.Background())
	defer context.AfterFunc(c.server.stopping, func() { c.followStop(isServing) })()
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
	c.waitUntilIdle()
	c.releaseHandles()
	c.flushOutput()
	c.mutex.Unlock()
	stopResponder()
	responder.Wait()
	c.socket.discardUnread()
	c.mutex.Lock()
	c.parser, c.localInvocation, c.transaction, c.output, c.inputBytes = parser{}, invocation{}, transaction{}, replyWriter{}, 0
	c.updateUsage()
	c.mutex.Unlock()
	c.closeStream()
	c.stopAuthenticationTimer()
}

func (c *connection) completeHandshake() error {
	secure, isSecure := c.stream.(*tls.Conn)
	if !isSecure {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, authenticationTimeout)
	defer cancel()
	return secure.HandshakeContext(ctx)
}

// runBatch runs the complete commands in input.
func (c *connection) runBatch(input []byte) (consumed int) {
	var window [clientapi.MaxPrefetchKeys][]string
	if c.batchCount++; c.batchCount == 1 && len(input) > 0 && input[0] != '*' {
		c.library.RecordInlineCommand()
	}
	for !c.isClosing {
		commands, size, err := c.parseWindow(window[:0], input[consumed:])
		consumed += size
		c.library.RecordWindow(len(commands), size)
		c.runWindow(commands)
		if err != nil && !c.isClosing {
			c.server.protocolErrors.Add(1)
			c.getWriter().writeError(err)
			c.isClosing = true
		}
		if size == 0 {
			break
		}
	}
	c.hasPendingInput = consumed < len(input) || c.isClosing
	c.flushOutput()
	return consumed
}

// parseWindow parses commands up to the capacity of window. Before
// authentication it parses one, which may raise the limit for the next.
func (c *connection) parseWindow(window [][]string, input []byte) (commands [][]string, consumed int, err error) {
	c.parser.releaseArguments()
	for len(window) < cap(window) && (len(window) == 0 || c.role != access.RoleNone) {
		arguments, size, err := c.parser.parseCommand(input[consumed:], c.getRequestLimit())
		if size == 0 {
			return window, consumed, err
		}
		if consumed += size; len(arguments) > 0 {
			window = append(window, arguments)
		}
	}
	return window, consumed, nil
}

func (c *connection) runWindow(commands [][]string) {
	if len(commands) == 0 {
		return
	}
	c.endIfAbandoned()
	c.server.commands.Add(uint64(len(commands)))
	if len(commands) > 1 {
		keys := c.prefetchKeys[:len(commands)]
		for index, arguments := range commands {
			keys[index] = guessKey(arguments)
		}
		c.server.node.Prefetch(keys)
		clear(keys)
	}
	for _, arguments := range commands {
		if c.transaction.size > smallBytes {
			c.waitForRoom(c.ctx, c.recentResultBytes+c.transaction.size)
		} else {
			_ = c.waitForReplyRoom(c.recentResultBytes + c.transaction.size) // after an error, the command's call is refused
		}
		if c.isClosing || c.ctx.Err() != nil {
			return
		}
		c.library.RecordCommand(arguments)
		c.dispatchCommand(arguments)
		c.adaptErrors()
		c.applyBackpressure()
	}
	c.ranCommandsAt = time.Now()
}

// guessKey returns the argument that is most likely a key.
func guessKey(arguments []string) string {
	if len(arguments) > 3 && len(arguments[0]) == len(fencedPrefix.name) {
		return arguments[3]
	}
	return arguments[min(1, len(arguments)-1)]
}

func (c *connection) getRequestLimit() int {
	if c.role == access.RoleNone {
		return min(maxUnauthenticatedBytes, c.server.config.MaxRequestBytes)
	}
	return c.server.config.MaxRequestBytes
}

// setRole also starts or stops the limits before authentication. It never restarts a running timer.
func (c *connection) setRole(role access.Role) {
	if c.role = role; role != access.RoleNone {
		c.stopAuthenticationTimer()
		c.socket.setMaxBacklogBytes(c.server.config.MaxOutputBytes)
	} else if c.authenticationTimer == nil {
		c.authenticationTimer = time.AfterFunc(authenticationTimeout, c.abortCalls)
		c.socket.setMaxBacklogBytes(min(maxUnauthenticatedBytes, c.server.config.MaxOutputBytes))
	}
}

func (c *connection) stopAuthenticationTimer() {
	if c.authenticationTimer != nil {
		c.authenticationTimer.Stop()
		c.authenticationTimer = nil
	}
}

// flushOutput starts the submitted requests and sends the replies that are ready.
func (c *connection) flushOutput() {
	if c.needsNodeFlush {
		c.needsNodeFlush = false
		c.server.node.Flush()
	}
	var err error
	sendSize := len(c.output.buffer) - c.countHeldBytes()
	hasOutput, held := sendSize > 0 && !c.isBroken, c.output.buffer[sendSize:]
	if len(held) == 0 && c.pipeline.count == 0 && !c.hasPendingInput {
		c.library.RecordAnswered()
	}
	if hasOutput {
		_, err = c.stream.Write(c.output.buffer[:sendSize])
	}
	if sendSize > 0 || len(held) == 0 {
		c.output.resetBuffer(c.getMaxIdleBufferBytes())
		c.output.buffer = append(c.output.buffer, held...)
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

func (c *connection) handleSocketError(err error) {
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
func (c *connection) abortCalls() {
	_ = c.socket.Close()
	c.cancel()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosing = true
	c.cancelCalls(func(*node.Request) bool { return true })
}

// closeStream closes the connection after the client has received every reply.
// Errors only mean that the client has gone.
func (c *connection) closeStream() {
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
	for startedAt := time.Now(); time.Since(startedAt) < lingerTimeout; {
		// A stop does not wait for idle clients, which notice a close only at their next command.
		if c.server.isStopping() && c.socket.isOutputDelivered() {
			return
		}
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerCheckInterval))
		if _, err := io.Copy(io.Discard, c.socket.Conn); !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

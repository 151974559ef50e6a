package conn

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/frontend/resp/goredis"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/support/connlimit"
)

// warningInterval is the least time between two warnings of one kind about clients.
const warningInterval = 10 * time.Second

const errTooManyClients = codec.Error("ERR max number of clients reached")

// Server has the listeners and the connections of one node.
type Server struct {
	config      Config
	node        Store
	throttle    *acceptThrottle
	listeners   []net.Listener
	startedAt   time.Time
	newHandler  func(*Conn) Handler
	budget      *budget
	poller      socketPoller
	resendGuard *goredis.Guard
	// maxReplyDelay is the constant of that name, except in tests.
	maxReplyDelay time.Duration

	refusalWarnings, slowClientWarnings, retryWarnings rate.Sometimes

	// ctx ends when the server closes.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	closeErr   error

	// stopping ends at stoppedAt, when Shutdown begins.
	stopping                    context.Context
	beginStop                   context.CancelFunc
	stoppedAt                   time.Time
	shutdownOnce, listenersOnce sync.Once
	acceptLoops, connections    sync.WaitGroup

	openConnections                         atomic.Int64
	acceptedConnections, refusedConnections atomic.Uint64
	commands, protocolErrors                atomic.Uint64
	authenticationFailures, slowClients     atomic.Uint64
}

// Stats is a snapshot of a server's counters. All but OpenConnections,
// MemoryBytes and Limits count from the start.
type Stats struct {
	OpenConnections        int
	AcceptedConnections    uint64
	RefusedConnections     uint64
	Commands               uint64
	ProtocolErrors         uint64
	AuthenticationFailures uint64
	// SlowClients were disconnected because they stalled while they held memory.
	SlowClients uint64
	// MemoryBytes is the used part of Config.MaxMemoryBytes.
	MemoryBytes int64
	Limits      []monitor.Limit
}

// NewServer returns a server that does not listen yet.
func NewServer(config Config, served Store) (*Server, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config.applyDefaults()
	s := &Server{config: config, node: served, startedAt: time.Now(), resendGuard: goredis.NewGuard(), maxReplyDelay: maxReplyDelay}
	s.budget = newBudget(&config, &s.openConnections)
	s.refusalWarnings.Interval, s.slowClientWarnings.Interval, s.retryWarnings.Interval = warningInterval, warningInterval, warningInterval
	if s.getMaxConnections() < config.MaxConnections {
		s.logConnectionLimit("the descriptor limit lowers the limit on Redis connections")
	}
	s.throttle = &acceptThrottle{origin: time.Now(), callCount: &s.budget.callCount}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.stopping, s.beginStop = context.WithCancel(context.Background())
	return s, nil
}

// Listen starts to accept connections, each with a handler from newHandler. After an error, the server is closed.
func (s *Server) Listen(newHandler func(*Conn) Handler) error {
	s.newHandler = newHandler
	s.RunUntilClosed(func(ctx context.Context) { s.poller.pollUntilDone(ctx.Done()) })
	if err := s.startListeners(); err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

// RunUntilClosed starts run on a goroutine for which Close waits. Its context ends with the server.
func (s *Server) RunUntilClosed(run func(context.Context)) { s.goroutines.Go(func() { run(s.ctx) }) }

// GetContext returns the context that ends with the server.
func (s *Server) GetContext() context.Context { return s.ctx }

// GetConfig returns the configuration with its defaults.
func (s *Server) GetConfig() Config { return s.config }

func (s *Server) startListeners() error {
	if s.config.Address != "" {
		listener, tlsConfig, err := s.config.Access.ListenTCP(s.config.Address)
		if err != nil {
			return err
		}
		address := listener.Addr().String()
		if s.config.AdvertiseAddress != nil {
			address = s.config.AdvertiseAddress(address)
		}
		s.node.PublishClientAddress(address)
		if err := s.startListener(listener, tlsConfig); err != nil {
			return err
		}
	}
	if s.config.UnixSocket == "" {
		return nil
	}
	listener, err := s.config.Access.ListenUnix(s.config.UnixSocket)
	if err != nil {
		return err
	}
	return s.startListener(listener, nil)
}

// Address returns the TCP address, or the Unix socket if there is none.
func (s *Server) Address() string { return s.listeners[0].Addr().String() }

// Stats returns the server's counters.
func (s *Server) Stats() Stats {
	return Stats{
		OpenConnections:        int(s.openConnections.Load()),
		AcceptedConnections:    s.acceptedConnections.Load(),
		RefusedConnections:     s.refusedConnections.Load(),
		Commands:               s.commands.Load(),
		ProtocolErrors:         s.protocolErrors.Load(),
		AuthenticationFailures: s.authenticationFailures.Load(),
		SlowClients:            s.slowClients.Load(),
		MemoryBytes:            s.budget.usedBytes.Load(),
		Limits:                 s.listLimits(),
	}
}

// Close stops listening, cancels the commands in progress, closes every
// connection and waits for their goroutines.
func (s *Server) Close() error {
	s.cancel()
	s.closeListeners()
	s.connections.Wait()
	s.goroutines.Wait()
	return s.closeErr
}

// closeListeners returns once no further connection can start.
func (s *Server) closeListeners() {
	s.listenersOnce.Do(func() {
		for _, listener := range s.listeners {
			s.closeErr = errors.Join(s.closeErr, listener.Close())
		}
		s.acceptLoops.Wait()
	})
}

func (s *Server) startListener(listener net.Listener, tlsConfig *tls.Config) error {
	raw, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	listener = &throttledListener{Listener: connlimit.NewRetryingListener(listener, s.config.Logger), raw: raw, throttle: s.throttle}
	s.listeners = append(s.listeners, listener)
	queueAge := newInputAge(raw, s.startedAt)
	s.poller.addSocket(queueAge)
	s.acceptLoops.Go(func() {
		defer s.poller.removeSocket(queueAge)
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			s.admitConnection(accepted, queueAge.getAcceptedAfter(), tlsConfig)
		}
	})
	return nil
}

// getMaxConnections fits MaxConnections to the descriptor limit.
func (s *Server) getMaxConnections() int {
	return min(s.config.MaxConnections, connlimit.GetMaxClients())
}

func (s *Server) admitConnection(accepted net.Conn, acceptedAfter time.Time, tlsConfig *tls.Config) {
	socket, err := newSocket(accepted, acceptedAfter, s.config.MaxOutputBytes, s.budget)
	if s.openConnections.Add(1) <= int64(s.getMaxConnections()) && err == nil {
		s.connections.Go(newConnection(s, socket, tlsConfig).serveClient)
		return
	}
	s.openConnections.Add(-1)
	s.refusedConnections.Add(1)
	s.refusalWarnings.Do(func() { s.logConnectionLimit("refusing Redis clients at the connection limit") })
	// A TLS client gets no message, because an overloaded server should not pay
	// for its handshake.
	if tlsConfig == nil {
		var refusal codec.Writer
		refusal.WriteError(errTooManyClients)
		_, _ = accepted.Write(refusal.Buffer)
	}
	_ = accepted.Close()
}

func (s *Server) logConnectionLimit(message string) {
	s.config.Logger.Warn(message, "limit", s.getMaxConnections(), "max_connections", s.config.MaxConnections,
		"descriptor_limit", connlimit.GetDescriptorLimit())
}

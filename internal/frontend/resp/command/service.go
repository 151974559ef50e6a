package command

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// Service is what the commands of all connections of a server share.
type Service struct {
	server    *conn.Server
	config    conn.Config
	node      Store
	startedAt time.Time
	leases    leaseTable
	slowLog   slowLog

	readOnlyTombstones *rate.Limiter
}

// NewService returns the commands for the connections of server.
func NewService(server *conn.Server, served Store) *Service {
	return &Service{
		server: server, config: server.GetConfig(), node: served, startedAt: time.Now(),
		readOnlyTombstones: rate.NewLimiter(readOnlyTombstonesPerSecond, readOnlyTombstoneBurst),
	}
}

// ListLimits returns the usage of the limits on client leases.
func (s *Service) ListLimits() []monitor.Limit {
	return []monitor.Limit{
		{
			Name: "client_leases", Usage: clientapi.NewUsage(int64(s.leases.leaseCount.Load()), maxLeases),
			Effect: "refuses ROAM.LEASE", Repair: "look for a client that keeps taking new leases, which end only after their duration",
		},
		{
			Name: "lease_notices", Usage: clientapi.NewUsage(s.leases.unreadLossCount.Load(), maxQueuedNotices),
			Effect: "ends the leases that are behind", Repair: "look for a client that does not read its notices",
		},
	}
}

// client is the Handler of one connection, whose mutex guards it.
type client struct {
	*conn.Conn
	service *Service
	inbox   *inbox

	name, libraryName, libraryVersion string
	transaction                       transaction
	// autoReleased holds the handles that end with the connection.
	autoReleased    map[*acquisition]struct{}
	eventSubscriber *node.EventSubscriber
	batchTicket     batchTicket
	// windowKeys has the likely keys of the commands that run together, unless there is only one. They alias the input.
	windowKeys []string

	// The scratch space of a prefetch and of a local read, which would otherwise be allocated.
	prefetchKeys    [clientapi.MaxPrefetchKeys]string
	localInvocation invocation
	localResults    [1]record.Result
}

// NewHandler returns the handler of a new connection.
func (s *Service) NewHandler(accepted *conn.Conn) conn.Handler {
	return &client{Conn: accepted, service: s, inbox: &inbox{wake: accepted.GetWakeup()}}
}

func (c *client) PrefetchKeys(commands [][]string) {
	if c.windowKeys = nil; len(commands) == 1 {
		return
	}
	c.windowKeys = c.prefetchKeys[:len(commands)]
	for index, arguments := range commands {
		c.windowKeys[index] = guessKey(arguments)
	}
	c.service.node.Prefetch(c.windowKeys)
}

// guessKey returns the argument that is most likely a key.
func guessKey(arguments []string) string {
	if len(arguments) > 3 && len(arguments[0]) == len(fencedPrefix.name) {
		return arguments[3]
	}
	return arguments[min(1, len(arguments)-1)]
}

func (c *client) GetTransaction() conn.Transaction {
	return conn.Transaction{IsWatching: c.transaction.isWatching, IsOpen: c.transaction.isOpen, Size: c.transaction.size}
}

func (c *client) ReleaseInput() {
	c.localInvocation, c.localResults = invocation{}, [1]record.Result{}
	clear(c.prefetchKeys[:])
}

func (c *client) Close() {
	c.transaction = transaction{}
	c.ReleaseInput()
}

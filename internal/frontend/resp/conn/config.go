package conn

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/access"
)

// The defaults of Config.
const (
	DefaultMaxConnections   = 10_000
	DefaultMaxRequestBytes  = 4 << 20
	DefaultMaxOutputBytes   = 64 << 20
	DefaultMaxMemoryBytes   = 256 << 20
	DefaultSlowLogThreshold = 10 * time.Millisecond
	DefaultStallTimeout     = 10 * time.Second
)

// Config configures a Server. It needs an Address, a UnixSocket or both. Every
// other field is optional.
type Config struct {
	// Address is the TCP address. Without a host it binds to 127.0.0.1.
	Address string
	// UnixSocket is the path of a Unix socket, which never uses TLS.
	UnixSocket string
	// Access holds the passwords and the TLS certificate.
	Access access.Policy
	// AdvertiseAddress, if not nil, maps the bound TCP address to that of ROAM.NODES.
	AdvertiseAddress func(boundAddress string) string
	// MaxConnections limits the open connections.
	MaxConnections int
	// MaxRequestBytes limits one command, and the commands of one MULTI.
	MaxRequestBytes int
	// MaxOutputBytes limits the replies that wait for one client to read them.
	// At the limit the server stops running that client's commands.
	MaxOutputBytes int
	// MaxMemoryBytes limits the input, the calls in progress and the unread replies
	// of all clients together. The default is at least four times MaxOutputBytes.
	MaxMemoryBytes int
	// StallTimeout is how long a client at either limit may make no progress before
	// it is disconnected.
	StallTimeout time.Duration
	// SlowLogThreshold is the duration from which SLOWLOG lists a command.
	SlowLogThreshold time.Duration
	// Version is the release that INFO reports.
	Version string
	// Logger is slog.Default() if nil.
	Logger *slog.Logger
}

// Validate checks the configuration without listening.
func (c Config) Validate() error {
	if c.MaxConnections < 0 || c.MaxRequestBytes < 0 || c.MaxOutputBytes < 0 || c.MaxMemoryBytes < 0 || c.StallTimeout < 0 {
		return fmt.Errorf("the limits must not be negative: connections %d, request bytes %d, output bytes %d, memory bytes %d, stall timeout %v",
			c.MaxConnections, c.MaxRequestBytes, c.MaxOutputBytes, c.MaxMemoryBytes, c.StallTimeout)
	}
	if c.SlowLogThreshold < 0 {
		return fmt.Errorf("the threshold of the slow log is %v, but must not be negative", c.SlowLogThreshold)
	}
	if c.Address != "" {
		return c.Access.Validate(c.Address)
	}
	if c.UnixSocket == "" {
		return errors.New("the Redis protocol needs a TCP address or a Unix socket")
	}
	return nil
}

func (c *Config) applyDefaults() {
	c.MaxConnections = cmp.Or(c.MaxConnections, DefaultMaxConnections)
	c.MaxRequestBytes = cmp.Or(c.MaxRequestBytes, DefaultMaxRequestBytes)
	c.MaxOutputBytes = cmp.Or(c.MaxOutputBytes, DefaultMaxOutputBytes)
	c.MaxMemoryBytes = cmp.Or(c.MaxMemoryBytes, max(DefaultMaxMemoryBytes, 4*min(c.MaxOutputBytes, math.MaxInt/4)))
	c.StallTimeout = cmp.Or(c.StallTimeout, DefaultStallTimeout)
	c.SlowLogThreshold = cmp.Or(c.SlowLogThreshold, DefaultSlowLogThreshold)
	c.Version = cmp.Or(c.Version, "unknown")
	c.Logger = cmp.Or(c.Logger, slog.Default())
}

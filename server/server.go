// Package server adds the Redis protocol and the HTTP interface (status page,
// metrics, probes and the operator's commands) to an embedded node.
//
// It is separate from package roamkv so that an application that needs neither
// does not link the Prometheus client.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/resp"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/support/asynclog"
)

// Config selects the listeners. The zero value opens none. An address other
// than loopback requires a certificate, and passwords of at least 16 bytes. An
// address without a host, such as ":7402", means 127.0.0.1.
type Config struct {
	// ClientAddress is the host:port of the Redis protocol, or empty for none.
	ClientAddress string
	// UnixSocket is the path of a Unix socket for the Redis protocol, or empty for none.
	UnixSocket string
	// HTTPAddress is the host:port of the HTTP interface, or empty for none.
	HTTPAddress string
	// AdvertiseClientHost is the name or IP address that ROAM.NODES and the status give clients for
	// these ports. If empty, it is the host of [roamkv.Config.AdvertiseAddress], or, if the
	// certificate lacks that, a name in the certificate that resolves to it.
	AdvertiseClientHost string

	// Password permits everything, and ReadOnlyPassword only reads. Without any
	// password or UsersFile, TCP ports require the random one in [Server.PasswordFile].
	Password, ReadOnlyPassword string
	// PasswordFile and ReadOnlyPasswordFile each hold a further password of that role,
	// or two lines while one replaces the other. They are reloaded when they change.
	PasswordFile, ReadOnlyPasswordFile string
	// UsersFile is a TOML file that gives each user name a password, a role and key
	// prefixes, as docs/security.md describes. It is reloaded when it changes.
	UsersFile string
	// NoPassword instead lets every user and program of this host read and
	// write all records. It is valid only on loopback addresses, and meant for
	// development. See journal/design/default-password.md.
	NoPassword bool
	// CheckConnection, if not nil, gets the addresses of each new TCP connection, which
	// is closed if it returns an error. It delays the next one, so it must not block.
	CheckConnection func(local, remote *net.TCPAddr) error
	// CertificateFile and KeyFile are PEM files. They turn on TLS for both TCP
	// ports, and are reloaded when they change.
	CertificateFile, KeyFile string

	// MaxConnections limits the Redis connections. If zero, it is 10,000.
	MaxConnections int
	// MaxRequestBytes limits one Redis command or transaction. If zero, it is 4 MiB.
	MaxRequestBytes int
	// MaxOutputBytes limits the replies that wait for one Redis client. If zero, it is 64 MiB.
	MaxOutputBytes int
	// MaxClientMemoryBytes limits the input, the commands in progress and the unread
	// replies of all Redis clients together. Near it, clients wait. If zero, it is
	// four times MaxOutputBytes, and at least 256 MiB. HTTP requests may use a further
	// half of it, or 128 MiB if it is zero.
	MaxClientMemoryBytes int
	// SlowLogThreshold is the duration from which SLOWLOG lists a Redis command. If zero, it is 10 ms.
	SlowLogThreshold time.Duration

	// EnablePprof serves the process's profiles under /debug/pprof/.
	EnablePprof bool
	// Drain handles 'roamkv drain'. It should call [roamkv.Node.Drain], keep accepting
	// devices until that returns, and then let the process exit. If nil, the command
	// is refused, since a drained node does not serve again.
	Drain func(context.Context) error
	// OnProbe, if not nil, gets the IP address of each request for /probe?accepting=N. After
	// a gap in its requests, a load balancer may have closed the connections of live devices.
	// It runs concurrently, and must not block.
	OnProbe func(balancerIP string)

	// Version is the release that the status, the metrics and INFO report.
	Version string
	// Logger is [slog.Default] if nil.
	Logger *slog.Logger
}

// Validate checks c and loads its passwords and its certificate, without listening.
func (c Config) Validate() error {
	policy, err := c.loadPolicy()
	if err != nil {
		return err
	}
	var problems []error
	if c.NoPassword && c.hasPassword() {
		problems = append(problems, errors.New("config: NoPassword: it cannot be combined with a password or a users file"))
	}
	if host := c.AdvertiseClientHost; net.ParseIP(host) == nil && strings.ContainsAny(host, ":/[]* \t\r\n") {
		problems = append(problems, fmt.Errorf("config: AdvertiseClientHost: %q is not a host name or an IP address without a port", host))
	}
	if c.hasClientListener() {
		if err := c.buildClientConfig(policy).Validate(); err != nil {
			problems = append(problems, fmt.Errorf("config: ClientAddress: %w", err))
		}
	}
	if c.HTTPAddress != "" {
		if err := policy.Validate(c.HTTPAddress); err != nil {
			problems = append(problems, fmt.Errorf("config: HTTPAddress: %w", err))
		}
	}
	return errors.Join(problems...)
}

// LogValue implements [slog.LogValuer], and keeps the passwords out of logs.
func (c Config) LogValue() slog.Value {
	return slog.GroupValue(slog.Bool("password", c.hasPassword()), slog.Bool("tls", c.CertificateFile != ""))
}

func (c Config) hasPassword() bool {
	return cmp.Or(c.Password, c.ReadOnlyPassword, c.PasswordFile, c.ReadOnlyPasswordFile, c.UsersFile) != ""
}

func (c Config) hasClientListener() bool { return c.ClientAddress != "" || c.UnixSocket != "" }

// needsGeneratedPassword is false for a Unix socket alone, which only its owner can open.
func (c Config) needsGeneratedPassword() bool {
	return !c.NoPassword && !c.hasPassword() && (c.ClientAddress != "" || c.HTTPAddress != "")
}

func (c Config) loadPolicy() (policy access.Policy, err error) {
	policy = access.Policy{Password: c.Password, ReadOnlyPassword: c.ReadOnlyPassword, CertificateFile: c.CertificateFile, KeyFile: c.KeyFile}
	logger := cmp.Or(c.Logger, slog.Default())
	if c.CheckConnection != nil {
		policy.Filter = access.NewFilter(c.CheckConnection, logger)
	}
	if policy.PasswordFile, err = access.LoadPasswordFile(c.PasswordFile, logger); err != nil {
		return policy, fmt.Errorf("config: PasswordFile: %w", err)
	}
	if policy.ReadOnlyPasswordFile, err = access.LoadPasswordFile(c.ReadOnlyPasswordFile, logger); err != nil {
		return policy, fmt.Errorf("config: ReadOnlyPasswordFile: %w", err)
	}
	if policy.UsersFile, err = access.LoadUsersFile(c.UsersFile, logger); err != nil {
		return policy, fmt.Errorf("config: UsersFile: %w", err)
	}
	return policy, nil
}

func (c Config) buildClientConfig(policy access.Policy) resp.Config {
	return resp.Config{
		Address: c.ClientAddress, UnixSocket: c.UnixSocket, Access: policy,
		MaxConnections: c.MaxConnections, MaxRequestBytes: c.MaxRequestBytes, MaxOutputBytes: c.MaxOutputBytes,
		MaxMemoryBytes: c.MaxClientMemoryBytes, SlowLogThreshold: c.SlowLogThreshold, Version: c.Version, Logger: c.Logger,
	}
}

// Server is the listeners of one node.
type Server struct {
	client       *resp.Server
	http         *admin.Server
	collector    prometheus.Collector
	passwordFile string
	// temporaryDirectory has passwordFile if the node has no data directory.
	temporaryDirectory string
	logger             *slog.Logger
	stopReloads        context.CancelFunc
}

// Listen starts to serve embedded. To see why a node is not yet ready, call it
// right after [roamkv.Start].
func Listen(embedded *roamkv.Node, config Config) (_ *Server, err error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config.Logger = asynclog.WrapLogger(cmp.Or(config.Logger, slog.Default()))
	reloadContext, stopReloads := context.WithCancel(context.Background())
	s := &Server{logger: config.Logger, stopReloads: stopReloads}
	defer func() {
		if err != nil {
			stopReloads()
			s.removeTemporaryDirectory()
		}
	}()
	if config.needsGeneratedPassword() {
		if err := s.generatePassword(node.From(embedded).DataDir()); err != nil {
			return nil, err
		}
		config.PasswordFile = s.passwordFile
		config.Logger.Info("clients need the generated password", "file", s.passwordFile)
	}
	policy, err := config.loadPolicy()
	if err != nil {
		return nil, err
	}
	if policy, err = policy.FollowCertificate(reloadContext, config.Logger); err != nil {
		return nil, err
	}
	adminConfig := admin.Config{
		Address: config.HTTPAddress, Access: policy, EnablePprof: config.EnablePprof, MaxMemoryBytes: config.MaxClientMemoryBytes,
		Version: config.Version, Drain: config.Drain, OnProbe: config.OnProbe, Logger: config.Logger,
	}
	if config.hasClientListener() {
		clientConfig := config.buildClientConfig(policy)
		clientConfig.AdvertiseAddress = func(address string) string { return config.advertiseAddress(address, policy, node.From(embedded)) }
		if s.client, err = resp.Listen(clientConfig, node.From(embedded)); err != nil {
			return nil, fmt.Errorf("listen for Redis clients: %w", err)
		}
		adminConfig.GetClientStats = s.client.Stats
		node.From(embedded).AddFrontEnd(s.client.Shutdown)
	}
	if config.HTTPAddress != "" {
		if s.http, err = admin.Listen(adminConfig, embedded); err != nil {
			return nil, errors.Join(fmt.Errorf("listen for HTTP: %w", err), s.Close())
		}
	}
	policy.FollowPasswords(reloadContext)
	internal := node.From(embedded)
	s.collector = admin.NewCollector(adminConfig, internal)
	statusURL := buildURL(config.advertiseAddress(s.HTTPAddress(), policy, internal), policy.UsesTLS())
	internal.Monitor().SetServerReporter(func() monitor.ServerReport { return s.buildReport(policy, config.Version, statusURL) })
	return s, nil
}

// ClientAddress returns the address of the Redis protocol, or "" if there is none.
func (s *Server) ClientAddress() string {
	if s.client == nil {
		return ""
	}
	return s.client.Address()
}

// HTTPAddress returns the address of the HTTP interface, or "" if there is none.
func (s *Server) HTTPAddress() string {
	if s.http == nil {
		return ""
	}
	return s.http.Address()
}

// PasswordFile returns the path of the generated password, or "" if the
// configuration needs none. The file is in the node's data directory, has mode
// 0600, and is kept across restarts. An ephemeral node without one keeps it in a
// temporary directory until Close.
func (s *Server) PasswordFile() string { return s.passwordFile }

// Close stops the listeners. It closes each Redis connection between two pipelines, once its
// commands have their replies, which can take up to 8 seconds. Call it after
// [roamkv.Node.Drain] and before [roamkv.Node.Close].
func (s *Server) Close() (err error) {
	defer asynclog.FlushLogger(s.logger)
	defer s.removeTemporaryDirectory()
	s.stopReloads()
	if s.client != nil {
		s.client.Shutdown()
		err = s.client.Close()
	}
	if s.http != nil {
		err = errors.Join(err, s.http.Close())
	}
	return err
}

package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/resp"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/runtime/transport"
	"github.com/roamkv/roamkv/server"
)

// The default addresses follow roamkv.DefaultListenAddress.
const (
	DefaultClientAddress = "127.0.0.1:7401"
	DefaultHTTPAddress   = "127.0.0.1:7402"
)

// Settings configure a node that runs as its own process.
type Settings struct {
	Node   roamkv.Config
	Server server.Config

	// SameUserOnly closes the TCP connections of other local users.
	SameUserOnly bool
	DrainTimeout time.Duration
	LogLevel     slog.Level
	LogFormat    string
}

// DefineFlags is the one definition of the settings and their defaults. Each
// flag is also an environment variable and a key of the configuration file.
func (s *Settings) DefineFlags() *pflag.FlagSet {
	flags := pflag.NewFlagSet("settings", pflag.ContinueOnError)
	flags.SortFlags = false
	definePath := func(target *string, name, usage string) { flags.Var((*pathValue)(target), name, usage) }
	node, listeners := &s.Node, &s.Server

	flags.StringVar(&node.Name, "name", "", "unique name of the node (default: the host name, with a random suffix if ephemeral)")
	flags.BoolVar(&node.Ephemeral, "ephemeral", false, "only own records, without a disk or another role, so that the node can vanish at any time")
	flags.StringVar(&node.Zone, "zone", "", "rack or availability zone of the node; required beyond three hosts (default: the host name)")
	definePath(&node.DataDir, "data-dir", "directory for the node's data (required unless ephemeral)")
	definePath(&node.CredentialsDir, "credentials-dir", "directory from 'roamkv credentials create' (required)")
	flags.StringVar(&node.ListenAddress, "listen-address", roamkv.DefaultListenAddress, "`host:port` on which to accept other nodes")
	flags.StringVar(&node.AdvertiseAddress, "advertise-address", "", "`host:port` that other nodes dial (default: the listen address)")
	flags.StringSliceVar(&node.Join, "join", nil, "advertised `addresses` of some nodes of the cluster, separated by commas")
	definePath(&node.ExitWatcherFile, "exit-watcher-file", "file shared with 'roamkv watch-exit' (default: the watcher is a child process)")

	flags.StringVar(&listeners.ClientAddress, "client-address", DefaultClientAddress, "`host:port` of the Redis protocol, or \"\" for none")
	definePath(&listeners.UnixSocket, "unix-socket", "Unix socket of the Redis protocol")
	flags.StringVar(&listeners.HTTPAddress, "http-address", DefaultHTTPAddress, "`host:port` of the HTTP interface, or \"\" for none")
	flags.StringVar(&listeners.AdvertiseClientHost, "advertise-client-host", "", "`host` at which clients reach those two ports (default: that of --advertise-address, or its name in the certificate)")
	definePath(&listeners.PasswordFile, "password-file", "file with the password of the Redis and HTTP ports (default: a random one in DATA_DIR/password)")
	definePath(&listeners.ReadOnlyPasswordFile, "read-only-password-file", "file with a password that permits only reads")
	definePath(&listeners.UsersFile, "users-file", "TOML file that gives each user a password, a role and key prefixes")
	flags.BoolVar(&listeners.NoPassword, "no-password", false, "let every local user read and write through the loopback ports")
	flags.BoolVar(&s.SameUserOnly, "same-user-only", false, "accept Redis and HTTP connections only from this host's current user and root (Linux)")
	definePath(&listeners.CertificateFile, "tls-cert-file", "PEM certificate of the Redis and HTTP ports")
	definePath(&listeners.KeyFile, "tls-key-file", "PEM private key of that certificate")
	flags.DurationVar(&listeners.SlowLogThreshold, "slowlog-threshold", resp.DefaultSlowLogThreshold, "duration from which SLOWLOG lists a Redis command")
	flags.BoolVar(&listeners.EnablePprof, "pprof", false, "serve Go profiles under /debug/pprof/")

	flags.BoolVar(&node.LeaseReads, "lease-reads", false, "answer reads from memory under the lease; stale if a pause stops the host's clocks")
	flags.DurationVar(&node.Timeout, "timeout", 5*time.Second, "how long an operation may wait, as during a recovery")
	flags.Var((*optionalDuration)(&node.DrainDelay), "drain-delay", "time for the load balancer before a drain ends a handle (default: up to 10s, or 0s with --drain-period)")
	flags.Var((*optionalDuration)(&node.DrainPeriod), "drain-period", "time over which a drain ends the node's handles (default: 500 a second, from 5s to 1m)")
	flags.DurationVar(&s.DrainTimeout, "drain-timeout", 3*time.Minute, "time after which a draining node stops regardless")
	flags.DurationVar(&node.IdleRelease, "idle-release", time.Minute, "how long an unused record without a handle stays in memory")
	flags.DurationVar(&node.GracePeriod, "grace-period", 45*time.Second, "how long a session outlasts the absence of its node")
	DefineSize(flags, &node.MaxMemoryBytes, "max-memory-bytes", 0,
		"limit on the memory of the records that the node owns (default: about an eighth of the host's or the cgroup's memory)")
	flags.IntVar(&listeners.MaxConnections, "max-connections", resp.DefaultMaxConnections, "limit on Redis connections")
	DefineSize(flags, &listeners.MaxRequestBytes, "max-request-bytes", resp.DefaultMaxRequestBytes, "limit on one Redis command or transaction")
	DefineSize(flags, &listeners.MaxOutputBytes, "max-output-bytes", resp.DefaultMaxOutputBytes, "limit on the replies that wait for one Redis client")
	DefineSize(flags, &listeners.MaxClientMemoryBytes, "max-client-memory-bytes", resp.DefaultMaxMemoryBytes,
		"limit on the input, commands in progress and unread replies of all Redis clients")

	flags.TextVar(&s.LogLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	flags.StringVar(&s.LogFormat, "log-format", "text", "`format` of the log: text or json")
	defineRemovedFlags(flags)
	return flags
}

// Resolve checks everything that can be checked
// without binding a port or opening the data directory.
func (s *Settings) Resolve() error {
	problems := []error{renameFields(s.Node.Validate())}
	check := func(setting string, err error) {
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", setting, err))
		}
	}
	if s.Node.CredentialsDir != "" {
		_, err := credentials.Load(s.Node.CredentialsDir)
		check("credentials-dir", err)
	}
	if problems[0] == nil && s.Node.ListenAddress != "" {
		_, err := transport.ResolveAdvertiseAddress(s.Node.AdvertiseAddress, s.Node.ListenAddress)
		check("advertise-address", err)
	}
	problems = append(problems, renameFields(s.Server.Validate()))
	if s.SameUserOnly {
		check("same-user-only", CheckSameUserSupport())
		s.Server.CheckConnection = checkPeerUser
	}
	addresses := []string{s.Node.ListenAddress, s.Server.ClientAddress, s.Server.HTTPAddress}
	for index, setting := range []string{"listen-address", "client-address", "http-address"} {
		if address := addresses[index]; address != "" && !strings.HasSuffix(address, ":0") && slices.Contains(addresses[:index], address) {
			check(setting, fmt.Errorf("%q is already the address of another listener", address))
		}
	}
	// These flags have defaults of their own, so a zero was set, and the library would replace it with its default.
	durations := []time.Duration{s.Node.Timeout, s.Node.IdleRelease, s.Node.GracePeriod}
	for index, setting := range []string{"timeout", "idle-release", "grace-period"} {
		if durations[index] == 0 {
			check(setting, errors.New("0s must be positive; omit the setting to select its default"))
		}
	}
	if period := cmp.Or(s.Node.DrainPeriod, node.MinDrainPeriod); s.DrainTimeout-s.Node.DrainDelay <= period {
		check("drain-timeout", fmt.Errorf("%v must exceed drain-period, %v, plus drain-delay, %v", s.DrainTimeout, period, s.Node.DrainDelay))
	}
	if !slices.Contains([]string{"text", "json"}, s.LogFormat) {
		check("log-format", fmt.Errorf("%q must be text or json", s.LogFormat))
	}
	return errors.Join(problems...)
}

var fieldPattern = regexp.MustCompile(`(?m)^config: (length of )?(\w+)`)

// renameFields rewrites the library's errors, which name fields such as DataDir,
// to name settings such as data-dir.
func renameFields(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(fieldPattern.ReplaceAllStringFunc(err.Error(), func(match string) string {
		words := regexp.MustCompile(`([a-z]|HTTP)([A-Z])`).ReplaceAllString(strings.TrimPrefix(match, "config: "), "$1-$2")
		return strings.ToLower(words)
	}))
}

// pathValue is a flag whose relative value in a file is relative to that file.
type pathValue string

func (p *pathValue) String() string        { return string(*p) }
func (p *pathValue) Type() string          { return "path" }
func (p *pathValue) Set(text string) error { *p = pathValue(text); return nil }

// sizeValue is a flag for a number of bytes, such as 1048576 or 1MiB.
type sizeValue[T int | int64] struct{ target *T }

// DefineSize defines a flag for a positive number of bytes. A default of 0 means unset.
func DefineSize[T int | int64](flags *pflag.FlagSet, target *T, name string, defaultBytes T, usage string) {
	*target = defaultBytes
	flags.Var(sizeValue[T]{target}, name, usage)
}

func (v sizeValue[T]) String() string {
	if *v.target == 0 {
		return ""
	}
	return humanize.IBytes(uint64(*v.target))
}

func (v sizeValue[T]) Type() string { return "size" }

func (v sizeValue[T]) Set(text string) error {
	// ParseBytes ignores commas, and so would read 1,5GiB as 15GiB.
	size, err := humanize.ParseBytes(text)
	if err != nil || size == 0 || size > math.MaxInt || strings.Contains(text, ",") {
		return errors.New("expected a positive size such as 1048576, 512KiB or 1.5GiB")
	}
	*v.target = T(size)
	return nil
}

// optionalDuration is a flag for a field in which zero selects a computed default. It
// stores an explicit zero as the shortest duration.
type optionalDuration time.Duration

func (d *optionalDuration) Type() string { return "duration" }

func (d *optionalDuration) String() string {
	if *d == 0 {
		return ""
	}
	return time.Duration(*d).Truncate(time.Microsecond).String()
}

func (d *optionalDuration) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err == nil {
		*d = optionalDuration(cmp.Or(duration, time.Nanosecond))
	}
	return err
}

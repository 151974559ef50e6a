package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/core"
)

const (
	// drainRate is the handles that a default drain ends each second. Their TLS handshakes take
	// about one core, and a balancer may send all of them to one empty server.
	drainRate = 500
	// MinDrainPeriod and maxDrainPeriod limit the default period.
	MinDrainPeriod = 5 * time.Second
	maxDrainPeriod = time.Minute
	// maxDrainDelay limits the default delay. It covers several checks of a balancer.
	maxDrainDelay = 10 * time.Second
	// maxLeaveMargin is how long before its deadline a drain stops waiting for the third copies of other nodes' partitions.
	maxLeaveMargin = 10 * time.Second
	// drainMargin is the default time for a drain beyond its period, in which
	// other nodes copy the node's replicas.
	drainMargin = time.Minute
)

// Config is a validated roamkv.Config, which documents the fields. Zero limits
// and durations select the defaults.
type Config struct {
	Name                             string
	Ephemeral                        bool
	Zone                             string
	DataDir, CredentialsDir          string
	ListenAddress, AdvertiseAddress  string
	Join                             []string
	Logger                           *slog.Logger
	Timeout, DrainDelay, DrainPeriod time.Duration
	GracePeriod                      time.Duration
	MaxMemoryBytes                   int64
	IdleRelease                      time.Duration
	LeaseReads                       bool
	ExitWatcherFile                  string
}

func (c Config) buildCoreConfig(clusterID, address string) (config core.Config, err error) {
	config = core.DefaultConfig()
	config.Logger = c.Logger
	config.ShardCount = chooseShardCount(max(initialProcessorCount, runtime.GOMAXPROCS(0)))

	membership := &config.Membership
	membership.Name, membership.Zone, membership.Address = c.Name, c.Zone, address
	membership.ClusterID, membership.Seeds = clusterID, c.Join
	membership.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	membership.Logger, membership.IsEphemeral = c.Logger, c.Ephemeral
	if c.Zone == "" {
		if membership.Zone, err = os.Hostname(); err != nil {
			return config, fmt.Errorf("config: Zone is empty, and the host name is unknown: %w", err)
		}
		membership.HasDefaultZone = !c.Ephemeral && !IsLoopbackHost(address)
	}

	const maxDuration = clientapi.MaxDuration
	ownership := &config.Ownership
	ownership.RequestTimeout = min(cmp.Or(c.Timeout, ownership.RequestTimeout), maxDuration)
	ownership.IdleTimeout = min(cmp.Or(c.IdleRelease, ownership.IdleTimeout), maxDuration)
	ownership.GracePeriod = min(cmp.Or(c.GracePeriod, ownership.GracePeriod), maxDuration)
	ownership.MaxMemoryBytes = cmp.Or(c.MaxMemoryBytes, computeDefaultMemoryLimit(readAvailableMemory()))
	ownership.ConfirmReads = !c.LeaseReads
	return config, nil
}

// IsLoopbackHost reports, without using DNS, whether host[:port] names this machine.
func IsLoopbackHost(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

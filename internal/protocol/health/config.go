package health

import (
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// Config holds the timeouts of a Monitor and a Detector. Start from DefaultConfig.
type Config struct {
	// PingInterval is how long a peer may owe an answer before it is pinged, and how
	// long it may leave a marker unanswered before it is congested (B5).
	PingInterval time.Duration
	// PeerTimeout is how long a peer may ignore the tests of all paths before it is
	// unreachable (M8). It applies once for every 125 members, as does ConnectionTimeout.
	// A round trip is reported for as long after the last ping (D2).
	PeerTimeout time.Duration
	// ConnectionTimeout replaces PeerTimeout while a connection may only be waiting for a
	// handshake or a reader: in an overload, or if the peer was never heard or answers on the control lane.
	ConnectionTimeout time.Duration
	// MaxSilence limits every excuse of a member that does not renew (M14). Takeovers
	// of its records wait meanwhile.
	MaxSilence time.Duration
	// MaxRoundTrip is the round trip above which a member is expelled after MaxSilence, unless the others are slow too (D7).
	MaxRoundTrip time.Duration
	// A member is slow only if its round trips exceed SlowRoundTrip, or its syncs
	// SlowSync, however fast the others are (D2).
	SlowRoundTrip, SlowSync time.Duration
	// A member sheds work once its round trips have been late for SaturationDelay, and until
	// they have not for SaturationHold, or longer after a relapse (B10). It may be prompt
	// only because it sheds, so the hold should outlast a usual burst.
	SaturationDelay, SaturationHold time.Duration
	// A member leaves its replica sets once a fault signal has lasted LatenessDelay, and returns
	// when it has had no fault signal for LatenessHold, or longer after a relapse (D6).
	LatenessDelay, LatenessHold time.Duration
	// MaxTransientDuration is how long a fault signal must last before it counts, while signals come and go on many members (D10).
	MaxTransientDuration time.Duration
	// OverdueSync is the age from which a single sync in progress makes a member late (D6).
	OverdueSync time.Duration
	// IsLosingPackets reports whether the direct link to address needs many retransmissions (M15).
	// It may be nil, and must not block.
	IsLosingPackets func(address string, lane wire.Lane) bool
	// IsHandshaking reports whether its frames wait for a handshake (M15). The same applies to it.
	IsHandshaking func(address string, lane wire.Lane) bool
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config {
	return Config{
		PingInterval:      250 * time.Millisecond,
		PeerTimeout:       1500 * time.Millisecond,
		ConnectionTimeout: 10 * time.Second,
		MaxSilence:        10 * time.Second,
		MaxRoundTrip:      time.Second,
		SlowRoundTrip:     20 * time.Millisecond,
		SlowSync:          150 * time.Millisecond,
		SaturationDelay:   250 * time.Millisecond,
		SaturationHold:    10 * time.Second,
		LatenessDelay:     150 * time.Millisecond,
		OverdueSync:       100 * time.Millisecond,
		LatenessHold:      4 * time.Second,

		MaxTransientDuration: 4 * time.Second,
	}
}

// Validate returns an error if a Monitor cannot run with c.
func (c *Config) Validate() error {
	if c.PingInterval <= 0 || c.PeerTimeout < c.PingInterval || c.ConnectionTimeout < c.PeerTimeout {
		return fmt.Errorf("PingInterval is %v, PeerTimeout %v and ConnectionTimeout %v, expected positive values in ascending order",
			c.PingInterval, c.PeerTimeout, c.ConnectionTimeout)
	}
	return nil
}

// showsQueue reports whether a round trip is much longer than the baseline of its link (D4).
func (c *Config) showsQueue(roundTrip, baseline time.Duration) bool {
	return roundTrip-baseline > max(c.SlowRoundTrip, baseline)/2
}

const (
	// HeartbeatInterval is the longest time between two heartbeats of a running node's watcher.
	HeartbeatInterval = time.Second
	// SlowRead is the time that the reads of a slow disk exceed, however fast the others are (D2).
	SlowRead = 20 * time.Millisecond
)

// Markers (B5).
const (
	// markerSpacing is how many frames all members together send to one peer
	// between two markers of each. Each sends at least minMarkerSpacing.
	markerSpacing    = 8192
	minMarkerSpacing = 16
	// A frame counts once more for each markerSpacingBytes.
	markerSpacingBytes = 2 << 10
)

// Paths (M15).
const (
	// testsPerLease sets the timeout of a test, so that a relay is found before a lease
	// or an election timeout ends.
	testsPerLease = 4
	// maxBackoffFactor limits the interval between tests, in timeouts of a test. Where
	// queues can explain a silence, every interval is that long.
	maxBackoffFactor = 8
	// recoveryReplyCount consecutive direct replies outlast the good phase of a link that
	// flaps every second.
	recoveryReplyCount = 5
	// maxLossRounds of a search test the direct link, some relays, and the first of those again.
	maxLossRounds = 3
)

// Round trips (D2, D4).
const (
	// roundTripWindow samples span more than twice a pause that expels nobody.
	roundTripWindow = 9
	// baselinePeriod outlasts a burst. A lasting change of the network is no overload after two.
	baselinePeriod = time.Minute
	// minObserverCount keeps a slow member, to which all peers seem slow, from
	// getting one of them demoted.
	minObserverCount = 2
	// A peer stays observed for formerObservationFactor times PeerTimeout after a change of members,
	// up to maxObservedPeers in all.
	formerObservationFactor, maxObservedPeers = 2, 9
	// A delay is slow if it is slowDelayFactor times the usual one. In an overload all are
	// late, and by very different amounts.
	slowDelayFactor     = 4
	overloadDelayFactor = 32
	// overloadMemoryLeases covers the members that are last to work off their backlog.
	overloadMemoryLeases = 4
)

// Tests of bandwidth (D2).
const (
	// A ping of paddingBytes and its reply take over SlowRoundTrip below 6 Mbit/s.
	paddingBytes = 8 << 10
	// Tests are this many times SlowRoundTrip or their last delay apart, so that the six
	// on a narrow link take under a fifth of its time.
	bandwidthTestSpacing = 32
	minLateTestCount     = 3
)

// Deadlines (M3, M14).
const (
	// A silence of more than this fraction of the members probably has one cause, which may pass.
	widespreadFractionDivisor = 10
	// unverifiedDelayLeases limits the wait for a member that may be late, if nothing shows that it is.
	unverifiedDelayLeases = 10
	// maxUnreachablePeers limits the size of a renewal.
	maxUnreachablePeers = 64
)

package simulator

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/core"
)

// maxSmallNodeCount is the largest cluster under overlapping faults.
const maxSmallNodeCount = 8

// lowMemoryBytes lets a node own about five records, each with a log of lowRequestLogBytes.
const lowMemoryBytes, lowRequestLogBytes = 3000, 400

// settings is the shape of one run.
type settings struct {
	nodeCount, zoneCount int
	partitionCount       uint32
	memoryDurability     bool
	// initialNodeCount members must join before partitions are placed.
	initialNodeCount int
	firstHomeTerm    uint64
	counterBits      uint32
	nodesPerVoter    uint32
	awaitedBackup    string
	// config lacks only each node's identity.
	config        core.Config
	leaseDuration time.Duration

	maxLatency, maxSyncTime, maxReadTime time.Duration
	// handshakeTime is the CPU time that a new connection costs on each side.
	handshakeTime time.Duration
	// maxUnsynced is the number of mutations at which a store is backlogged.
	maxUnsynced int
	// maxDrift and maxSkew bound each clock's error of rate and of wall time.
	maxDrift float64
	maxSkew  time.Duration
	// hasWrongClocks lets faults exceed maxSkew by hours.
	hasWrongClocks bool
	// forgetsRequestIDs lets records forget request ids within a run, and clients repeat them after that (O22).
	forgetsRequestIDs bool
	// immediateNoticeRate is the share of exits that a watcher reports at once. With 0, none is reported.
	immediateNoticeRate float64

	// keepsShardCount gives every process config.ShardCount.
	keepsShardCount bool
	// maxShardDelay, if not 0, lets queued messages wait. It requires skipsRules.
	maxShardDelay time.Duration
	// skipsRules saves about a quarter of the time of a long script.
	skipsRules bool

	roundCount            int
	faultPhase            time.Duration
	faultsDuringFormation bool
	favorsLogFaults       bool
}

// isLarge reports whether checks that are linear in the cluster size would
// dominate the run.
func (s *settings) isLarge() bool { return s.nodeCount > 2*maxSmallNodeCount }

func (s *settings) checksRules() bool { return !s.skipsRules && !s.isLarge() }

// newQuietSettings returns a cluster with short timeouts and exact clocks.
func newQuietSettings(nodeCount int) settings {
	s := settings{
		nodeCount: nodeCount, initialNodeCount: nodeCount, zoneCount: nodeCount, partitionCount: 4, firstHomeTerm: 1,
		counterBits: clustermap.CounterBits,
		config:      core.DefaultConfig(), leaseDuration: 200 * time.Millisecond,
		maxLatency: time.Millisecond, maxSyncTime: 2 * time.Millisecond, maxReadTime: 100 * time.Microsecond, maxUnsynced: 1 << 20,
	}
	shrinkTimeouts(&s.config, s.leaseDuration)
	return s
}

// keepThreeCoordinators selects the coordinator count of a small cluster before format 5,
// or of one with two single-node zones.
func (s *settings) keepThreeCoordinators() { s.config.Membership.LargeClusterSize = math.MaxInt }

func newProductionSettings(nodeCount int) settings {
	chosen := newQuietSettings(nodeCount)
	chosen.config = core.DefaultConfig()
	chosen.leaseDuration = chosen.config.Membership.LeaseDuration
	return chosen
}

// drawSettings varies every dimension independently, so that rare
// combinations of limits and timeouts occur.
func drawSettings(random *rand.Rand) settings {
	s := newQuietSettings(drawOne(random, 1, 2, 2, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 5, 5, 6, 7))
	s.zoneCount = drawOne(random, maxSmallNodeCount, maxSmallNodeCount, 3, 3, 2)
	s.partitionCount = drawOne[uint32](random, 1, 1, 2, 3, 6)
	s.initialNodeCount = drawOne(random, s.nodeCount, s.nodeCount, min(s.nodeCount, 2+random.IntN(s.nodeCount)))
	s.firstHomeTerm = drawOne[uint64](random, 1, 1000)
	s.counterBits = drawOne[uint32](random, clustermap.CounterBits, clustermap.CounterBits, 5)
	s.memoryDurability = random.IntN(5) == 0
	s.maxLatency = drawOne(random, 200*time.Microsecond, time.Millisecond, 4*time.Millisecond, 15*time.Millisecond)
	s.maxReadTime = drawOne(random, 100*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond, 150*time.Millisecond)
	s.maxSyncTime = drawOne(random, time.Millisecond, 8*time.Millisecond, 40*time.Millisecond, 150*time.Millisecond)
	s.maxUnsynced = drawOne(random, 1<<20, 1<<20, 4)
	s.maxDrift = drawOne(random, 0, 0.48*s.config.Membership.MaxClockDrift)
	s.maxSkew = drawOne(random, 0, 20*time.Millisecond, time.Second)
	s.hasWrongClocks = random.IntN(3) > 0
	s.roundCount = drawOne(random, 1, 1, 1, 1, 1, 1, 2, 3)
	s.faultPhase = drawOne[time.Duration](random, 5, 8, 14) * s.leaseDuration
	s.faultsDuringFormation = random.IntN(10) == 0
	drawLimits(&s.config, random)
	s.nodesPerVoter = drawOne[uint32](random, 1, 2, 4)
	s.immediateNoticeRate = drawOne(random, 0, 0.5, 1)
	drawLogLimits(&s.config, random)
	return s
}

// drawTimedIDs shortens the retry window, since a request id applies once under any clocks (O22).
func (s *settings) drawTimedIDs(random *rand.Rand) {
	if s.forgetsRequestIDs = random.IntN(3) == 0; s.forgetsRequestIDs {
		s.config.Ownership.RetryWindow = 2 * s.leaseDuration
	}
}

// shrinkTimeouts scales the production timeouts down to a short lease, because
// the cost of a run is proportional to its simulated time.
func shrinkTimeouts(config *core.Config, lease time.Duration) {
	shrinkLogTimeouts(config, lease)
	config.DeferTimeout = lease
	config.Membership.Health.PingInterval, config.Membership.Health.PeerTimeout, config.Membership.Health.ConnectionTimeout = lease/4, lease, 2*lease

	membership := &config.Membership
	membership.LeaseDuration, membership.RoundInterval, membership.ElectionTimeout = lease, lease/8, lease/2
	membership.RemovalTimeout, membership.ContactTimeout = 5*lease, 6*lease
	membership.ChangeRetention = lease / 8
	membership.DemotionDelay, membership.DemotionBackoff, membership.Health.SlowSync = lease/2, lease, lease/4
	membership.Health.SaturationDelay, membership.Health.SaturationHold = lease/4, 2*lease
	membership.Health.LatenessDelay, membership.Health.LatenessHold, membership.Health.OverdueSync = lease/4, lease, lease/4
	membership.Health.MaxTransientDuration = 2 * lease

	placement := &membership.Placement
	placement.ReplacementDelay, placement.RebalanceDelay, placement.BatchInterval = lease, lease/2, lease/10
	placement.DrainDelay, placement.RebalanceInterval = 2*lease, lease/4

	replication := &config.Replication
	replication.RetransmitTimeout, replication.MaxRetransmitTimeout = lease/8, lease/2
	replication.CopyTimeout, replication.MaxCopyTimeout = lease/4, lease
	replication.PurgeTimeout, replication.ExpiryInterval = 2*lease, lease/2

	ownership := &config.Ownership
	ownership.RequestTimeout, ownership.HandoverTimeout, ownership.TurnTimeout = 3*lease, lease, lease/4
	ownership.DeferredTransferTimeout = ownership.RequestTimeout
	ownership.RetryInterval, ownership.MaxRetryInterval = lease/5, lease/2
	ownership.MinSlotTimeout, ownership.MaxSlotTimeout = lease/16, lease/5
	ownership.Damping.MinHoldTime, ownership.Damping.MaxHoldTime, ownership.Damping.CoolDownTime = lease/10, lease/2, lease/2
	ownership.EventRetryInterval, ownership.EventRetention = 2*lease, 3*maxWallError
	ownership.GracePeriod, ownership.IdleDelay = 30*lease, replication.ExpiryInterval
	ownership.MaxHintDelay = 10 * replication.ExpiryInterval
	// The history treats request ids and generations as valid for the whole run.
	ownership.RetryWindow, ownership.GenerationRetention = 3*maxWallError, 3*maxWallError
}

// drawLimits makes limits and background work that production reaches rarely
// occur within a run.
func drawLimits(config *core.Config, random *rand.Rand) {
	lease := config.Membership.LeaseDuration
	config.MaxDeferredBytes = drawOne(random, config.MaxDeferredBytes, 1024)

	membership := &config.Membership
	membership.MaxLogEntries = drawOne(random, membership.MaxLogEntries, 12, 3)
	membership.MaxHistoryChanges = drawOne(random, membership.MaxHistoryChanges, 1)
	membership.MaxRetiredStarts = drawOne(random, membership.MaxRetiredStarts, 0)
	membership.FanOut = drawOne(random, membership.FanOut, 2, 1)
	membership.LeaseScalingSize = drawOne(random, membership.LeaseScalingSize, membership.LeaseScalingSize, 4)
	membership.EpochIntervalPerMember = drawOne(random, membership.EpochIntervalPerMember, membership.EpochIntervalPerMember, lease/20)
	membership.LargeClusterSize = drawOne(random, math.MaxInt, membership.LargeClusterSize)
	membership.CheckpointInterval = drawOne(random, membership.CheckpointInterval, 10*lease, lease)
	membership.SuspensionDelay = drawOne(random, membership.SuspensionDelay, 2*lease)

	membership.ChangeRetention = drawOne(random, lease/8, lease, 20*lease)

	placement := &membership.Placement
	placement.ReplacementDelay = drawOne(random, lease/8, lease, 3*lease)
	placement.RepairInterval = drawOne(random, placement.RepairInterval, 4*lease, 2*lease, lease/2)
	placement.MaxHomeMoves = drawOne(random, placement.MaxHomeMoves, 1)
	placement.MinVoterNodeCount = drawOne(random, placement.MinVoterNodeCount, 4, 3, 3)
	placement.RetirementDelay = drawOne(random, placement.RetirementDelay, 2*lease, lease/4)

	replication := &config.Replication
	replication.MaxUnsyncedCopyBytes = drawOne(random, replication.MaxUnsyncedCopyBytes, 256)
	replication.InitialLoadWindow = drawOne(random, replication.InitialLoadWindow, replication.InitialLoadWindow, 1)
	replication.MinLoadWindow = min(replication.MinLoadWindow, replication.InitialLoadWindow)
	replication.CopyWindow = drawOne(random, replication.CopyWindow, 1)
	replication.KeysPerDigest = drawOne(random, replication.KeysPerDigest, 1)
	replication.MaxFetchKeys = drawOne(random, replication.MaxFetchKeys, 1)
	replication.MaxPageKeys = drawOne(random, replication.MaxPageKeys, 1, 2)
	replication.MaxPageBytes = drawOne(random, replication.MaxPageBytes, 64)
	replication.WorkPerTick = drawOne(random, replication.WorkPerTick, replication.WorkPerTick, 64)
	replication.MaxPurgeBytes = drawOne(random, replication.MaxPurgeBytes, 1)
	replication.MaxPendingAcknowledgements = drawOne(random, replication.MaxPendingAcknowledgements, replication.MaxPendingAcknowledgements, 4)
	// The records are so small that only a high cost lets them be patched.
	replication.MeanChainCost = drawOne(random, replication.MeanChainCost, 100, 1000)
	replication.DiscardDelay = drawOne(random, replication.DiscardDelay, lease, lease/10)

	ownership := &config.Ownership
	ownership.IdleTimeout = drawOne(random, ownership.IdleTimeout, lease, lease/10)
	ownership.AuditInterval = drawOne(random, ownership.AuditInterval, lease, lease/10)
	ownership.BatchWindow = drawOne(random, ownership.BatchWindow, lease, lease/10)
	ownership.HandoverTimeout = drawOne(random, 2*lease, lease/2, lease/8)
	ownership.GracePeriod = drawOne(random, ownership.GracePeriod, 8*lease, 2*lease)
	ownership.MaxSweepResumes = drawOne(random, ownership.MaxSweepResumes, 1)
	ownership.MaxReclaimedKeys = drawOne(random, ownership.MaxReclaimedKeys, ownership.MaxReclaimedKeys, 1, 0)
	ownership.HandoverCost = drawOne(random, ownership.HandoverCost, time.Minute)
	ownership.MaxHints = drawOne(random, ownership.MaxHints, 1)
	ownership.MaxKeysPerMessage = drawOne(random, ownership.MaxKeysPerMessage, 1)
	ownership.MaxBatchCalls = drawOne(random, ownership.MaxBatchCalls, 2)
	ownership.MaxBatchBytes = drawOne(random, ownership.MaxBatchBytes, ownership.MaxBatchBytes, 128)
	ownership.MaxLocalWrites = drawOne(random, ownership.MaxLocalWrites, 1)
	ownership.MaxLookups = drawOne(random, ownership.MaxLookups, 1)
	// A window of one slot does not grow, so that its bound (B2) stays exact.
	ownership.MaxWindowGrowth = min(ownership.MaxWindowGrowth, ownership.MaxLocalWrites, ownership.MaxLookups)
	ownership.MaxOtherCommits = drawOne(random, ownership.MaxOtherCommits, 1)
	ownership.MaxBytesPerCommit = drawOne(random, ownership.MaxBytesPerCommit, ownership.MaxBytesPerCommit, 1)
	ownership.MaxQueuedBytes = drawOne(random, ownership.MaxQueuedBytes, ownership.MaxQueuedBytes, 1024)
	ownership.MaxPendingBytes = min(ownership.MaxPendingBytes, 32*int64(ownership.MaxQueuedBytes))
	ownership.MaxRetriesPerTick = drawOne(random, ownership.MaxRetriesPerTick, ownership.MaxRetriesPerTick, 1)
	if random.IntN(5) == 0 {
		ownership.MaxMemoryBytes, ownership.MaxRequestLogBytes = lowMemoryBytes, lowRequestLogBytes
	}
	ownership.MaxCompletedBatchBytes = drawOne(random, ownership.MaxCompletedBatchBytes, ownership.MaxCompletedBatchBytes, 100)
	ownership.ConfirmReads = random.IntN(2) == 0
	ownership.Damping.FreeMoves = drawOne(random, ownership.Damping.FreeMoves, 1, 1000)
}

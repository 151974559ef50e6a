package core

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// maxSyncReports is far above the reports of one tick, which are at most a few
// per partition.
const maxSyncReports = 1 << 20

// controlPlane is the membership layer and the input that other layers leave
// for its next tick.
type controlPlane struct {
	mutex         sync.Mutex
	layer         *membership.Layer
	isDrainCalled bool
	isLeaveCalled bool
	// joinFormatVersion is that of the leader's last reply to a join, or 0 (M7).
	joinFormatVersion uint32

	syncReports mailbox[syncReport]
	logReport   atomic.Pointer[logReport]
	mapRequest  atomic.Pointer[mapRequest]
	diskFailed  atomic.Pointer[bool]
	endingTerms atomic.Pointer[[]clustermap.HomeTermID]

	// heartbeatRate is the health.HeartbeatRate of the latest tick.
	heartbeatRate atomic.Uint32
	// leaderContactDeadline is monotonic, and one lease duration after the latest tick that had a leader.
	leaderContactDeadline atomic.Int64
	// contact is that of the latest tick.
	contact atomic.Value
}

type syncReport struct {
	self      clustermap.Incarnation
	partition clustermap.PartitionID
	number    uint64
	isBlocked bool
}

// mapRequest names a peer that has a newer map.
type mapRequest struct {
	address string
	epoch   uint64
}

// lease lets one incarnation read locally until expiresAt (M2).
type lease struct {
	self      clustermap.Incarnation
	expiresAt clock.Instant
}

// hasLease is lock-free.
func (c *Core) hasLease(self clustermap.Incarnation, now clock.Instant) bool {
	current := c.lease.Load()
	return current.self == self && now.Before(current.expiresAt) && !c.isRevoked(self)
}

// hasRecentLeaderContact is lock-free. It is false after a pause, even before the next TickMembership.
func (c *Core) hasRecentLeaderContact() bool {
	return c.host.Now().Monotonic < time.Duration(c.control.leaderContactDeadline.Load())
}

// TickMembership drives leases, Raft and placement. Call it about every 10 ms,
// on another goroutine than TickData.
func (c *Core) TickMembership() {
	control := &c.control
	control.mutex.Lock()
	defer control.mutex.Unlock()
	if c.isClosed.Load() {
		return
	}
	if isFailed := control.diskFailed.Swap(nil); isFailed != nil {
		control.layer.SetDiskFailed(*isFailed)
	}
	report := c.monitor.GetReport()
	if space, current := c.store.GetDiskSpace(), c.Map(); space != clustermap.SpaceAmple && current != nil && current.SharesDiskSpace() {
		report.DiskSpace = space
	}
	control.layer.SetHealth(report)
	control.layer.SetReceiving(c.monitor.IsReceiving())
	if request := control.mapRequest.Swap(nil); request != nil {
		control.layer.FetchMap(request.address, request.epoch)
	}
	for _, report := range control.syncReports.takeAll() {
		// Membership reports in the name of its current incarnation.
		if report.self == c.announced.Load().self {
			control.layer.ReportSync(report.partition, report.number, report.isBlocked)
		}
	}
	if logs := control.logReport.Load(); logs != nil && logs.self == c.announced.Load().self {
		control.layer.ReportLogs(logs.report)
	}
	if terms := control.endingTerms.Swap(nil); terms != nil {
		control.layer.RequestNewTerms(*terms)
	}
	c.advanceDrain()
	c.updateExitWatcher()
	control.layer.UpdateLeaderRelay(c.monitor.FindControlRelay)
	control.layer.Tick()
	if control.layer.HasLeader() {
		control.leaderContactDeadline.Store(int64(control.layer.Now.Monotonic + control.layer.GetLeaseDuration()))
	}
	c.publishTimeReference()
	c.monitor.TickControl(control.layer.GetAssessment())
	control.heartbeatRate.Store(uint32(c.monitor.SelectHeartbeatRate(control.layer.IsGrantOverdue())))
	if contact := control.layer.GetCoordinatorContact(); contact != c.GetCoordinatorContact() {
		control.contact.Store(contact)
	}
	c.hasLeft.Store(control.layer.HasLeft())
	c.lacksCoordinatorLog.Store(control.layer.LacksCoordinatorLog())
}

// GetCoordinatorContact never blocks.
func (c *Core) GetCoordinatorContact() membership.CoordinatorContact {
	contact, _ := c.control.contact.Load().(membership.CoordinatorContact)
	return contact
}

// GetHeartbeatRate returns how often the exit watcher should tell the leader that this member runs (M14).
func (c *Core) GetHeartbeatRate() health.HeartbeatRate {
	return health.HeartbeatRate(c.control.heartbeatRate.Load())
}

// GetMembershipIdleTime returns for how long after the last TickMembership the
// next one has nothing to do, unless the data layers are active.
func (c *Core) GetMembershipIdleTime() time.Duration {
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	return c.control.layer.GetIdleTime()
}

func (c *Core) receiveMembership(fromAddress string, formatVersion uint32, message wire.Message) {
	if !membership.IsAnnouncement(fromAddress, message) {
		c.monitor.RecordControlFrame(fromAddress)
	}
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	if message.Kind() == membership.JoinReplyKind {
		c.control.joinFormatVersion = formatVersion
	}
	c.control.layer.Receive(fromAddress, message)
	c.updateExitWatcher()
	c.publishTimeReference()
}

// FinishLogWrite takes the result of the write that the membership.LogWriter started.
func (c *Core) FinishLogWrite(err error) {
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	if !c.isClosed.Load() {
		c.control.layer.FinishLogWrite(err)
	}
}

// requestMap makes the next membership tick fetch epoch from address, unless
// the leader's own delta arrives first, as it usually does.
func (c *Core) requestMap(address string, epoch uint64) {
	if pending := c.control.mapRequest.Load(); pending == nil || pending.epoch < epoch {
		c.control.mapRequest.Store(&mapRequest{address, epoch})
	}
}

// SetDiskFailed tells the node whether its disk is hung, full or failed. While
// it is, the node is demoted (D2). It never blocks.
func (c *Core) SetDiskFailed(isFailed bool) { c.control.diskFailed.Store(&isFailed) }

// RemoveNode removes a node permanently, and according to kind declares that
// its disk will not return (R8). done must not block or call the Core.
func (c *Core) RemoveNode(name string, kind clientapi.RemovalKind, done func(error)) {
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	if c.isClosed.Load() {
		done(errClosed)
		return
	}
	c.control.layer.RemoveNode(name, kind, done)
}

// AssessDeclaration is membership.Layer.AssessDeclaration.
func (c *Core) AssessDeclaration(name string) membership.DeclarationRisk {
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	return c.control.layer.AssessDeclaration(name)
}

// RequestSettings asks the leader to change the cluster's settings. The caller
// repeats it until the map shows the change.
func (c *Core) RequestSettings(request membership.SettingsRequest) {
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	if !c.isClosed.Load() {
		c.control.layer.RequestSettings(request)
	}
}

// SetMinLogMemberCount is membership.Layer.SetMinLogMemberCount.
func (c *Core) SetMinLogMemberCount(count int) {
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	c.control.layer.SetMinLogMemberCount(count)
}

// SetFormatRaiseDelay is membership.Layer.SetFormatRaiseDelay.
func (c *Core) SetFormatRaiseDelay(delay time.Duration) {
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	c.control.layer.SetFormatRaiseDelay(delay)
}

// Stop ends the node's membership permanently, and reports cause in the status.
func (c *Core) Stop(cause error) {
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	c.control.layer.Stop(cause)
}

// ListExpulsions returns the recent removals of members that followed epoch.
func (c *Core) ListExpulsions(epoch uint64) []clustermap.Expulsion {
	return c.GetExpulsionPage(epoch).Expulsions
}

// GetExpulsionPage is ListExpulsions with the next cursor and any gap.
func (c *Core) GetExpulsionPage(epoch uint64) clustermap.ExpulsionPage {
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	return c.control.layer.ListExpulsions(epoch)
}

// ListRaftVoters returns the coordinators that elect the leader, as far as the node knows.
func (c *Core) ListRaftVoters() []clustermap.Coordinator {
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	return c.control.layer.GetRegistry().Coordinators.ListRaftVoters()
}

// Status returns the state of the membership layer.
func (c *Core) Status() membership.Status {
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	return c.control.layer.Status()
}

// membershipHost implements membership.Host under the control mutex.
type membershipHost struct {
	clock.Clock
	core   *Core
	writer frameWriter
}

// Send leaves the header's incarnations empty: membership is exempt from M1.
func (h *membershipHost) Send(address string, message wire.Message) {
	if membership.ExpectsAnswer(message) {
		h.core.monitor.ExpectFrame(address, wire.ControlLane)
	}
	current := h.core.Map()
	header := wire.Header{Version: current.GetFormatVersion()}
	if message.Kind() == membership.JoinRequestKind {
		// A restarted node has no map, and the oldest format would omit its time without a leader (R25).
		header.Version = max(header.Version, h.core.control.joinFormatVersion)
	}
	h.core.monitor.Send(address, membership.ChooseLane(current, message), h.writer.encode(header, message))
}

func (h *membershipHost) InstallMap(clusterMap *clustermap.Map, self clustermap.Incarnation) {
	if self != 0 {
		h.core.mayHaveRoles.Store(true)
	}
	h.core.announced.Store(&announcement{clusterMap, self})
}

func (h *membershipHost) SetLease(self clustermap.Incarnation, expiresAt clock.Instant) {
	h.core.lease.Store(&lease{self, expiresAt})
}

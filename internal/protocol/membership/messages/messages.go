// Package messages has what the roles of package membership send to each other, and its encoding.
package messages

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/health"
)

// The kinds of messages.
const (
	discoveryKind = wire.FirstMembershipKind + iota
	JoinRequestKind
	JoinReplyKind
	LeaseRequestKind
	LeaseReplyKind
	MapRequestKind
	MapUpdateKind
	RemovalRequestKind
	removalReplyKind
	CoordinatorKind
	settingsRequestKind
	timeStepRequestKind
	exitNoticeKind
	watcherNoticeKind
	ContactKind
)

const termRequestKind wire.Kind = 30

// NewMessage returns an empty message of the given kind, or nil if the kind
// does not belong to this layer. The messages identify their own senders and
// recipients, so none of them is subject to the checks of a frame's header (M1).
func NewMessage(kind wire.Kind) wire.Message {
	switch kind {
	case discoveryKind:
		return new(DiscoveryMessage)
	case JoinRequestKind:
		return new(JoinRequest)
	case JoinReplyKind:
		return new(JoinReply)
	case LeaseRequestKind:
		return new(LeaseRequest)
	case LeaseReplyKind:
		return new(LeaseReply)
	case MapRequestKind:
		return new(MapRequest)
	case MapUpdateKind:
		return new(MapUpdate)
	case RemovalRequestKind:
		return new(RemovalRequest)
	case removalReplyKind:
		return new(RemovalReply)
	case CoordinatorKind:
		return new(CoordinatorMessage)
	case settingsRequestKind:
		return new(SettingsRequest)
	case timeStepRequestKind:
		return new(TimeStepRequest)
	case ContactKind:
		return new(ContactMessage)
	case watcherNoticeKind:
		return new(WatcherNotice)
	case absenceRequestKind:
		return new(AbsenceRequest)
	case absenceReplyKind:
		return new(AbsenceReply)
	case termRequestKind:
		return new(TermRequest)
	case exitNoticeKind:
		return new(ExitNotice)
	default:
		return nil
	}
}

// RequiresMinVersion reports whether messages of kind decode only from wire.MinVersion on.
// A node of the previous release sends the others before it has a map, and its leader
// answers a join with them in a cluster that has not raised its format (M12).
func RequiresMinVersion(kind wire.Kind) bool {
	return kind == LeaseRequestKind || kind == LeaseReplyKind || kind == removalReplyKind || kind == watcherNoticeKind
}

// LeaderInfo identifies the leader of a Raft term. Term 0 means none.
type LeaderInfo struct {
	Term          uint64
	Name, Address string
}

// Code implements wire.Codable.
func (i *LeaderInfo) Code(c *wire.Codec) {
	wire.Uint(c, &i.Term)
	wire.String(c, &i.Name)
	wire.String(c, &i.Address)
}

// AddressHint says that a node sent a message from Address, Age ago.
type AddressHint struct {
	Name, Address string
	Age           time.Duration
}

// Code implements wire.Codable.
func (h *AddressHint) Code(c *wire.Codec) {
	wire.String(c, &h.Name)
	wire.String(c, &h.Address)
	wire.Int(c, &h.Age)
}

// DiscoveryMessage shares what the sender knows about the coordinators.
type DiscoveryMessage struct {
	// Name is empty if the sender is ephemeral, and so no witness (M26).
	Name         string
	ExpectsReply bool
	Registry     Registry
	Hints        []AddressHint
	Leader       LeaderInfo
	// ResumeID tells the recipient that it is the coordinator with this ID, and
	// that the sender has no leader without it.
	ResumeID uint64
	// AwaitsDeclaration says that the sender's empty disk blocks the coordinators (M6).
	AwaitsDeclaration bool
	// Position is the latest that the sender has stored or installed (M29).
	Position Position
}

// Kind implements wire.Message.
func (*DiscoveryMessage) Kind() wire.Kind { return discoveryKind }

// Code implements wire.Codable.
func (m *DiscoveryMessage) Code(c *wire.Codec) {
	wire.String(c, &m.Name)
	wire.Bool(c, &m.ExpectsReply)
	m.Registry.Code(c)
	wire.Slice(c, &m.Hints, wire.Struct)
	m.Leader.Code(c)
	wire.Uint(c, &m.ResumeID)
	wire.Bool(c, &m.AwaitsDeclaration)
	m.Position.codeTrailing(c)
}

// JoinRequest asks the leader for an incarnation. Token is random, and makes
// the request idempotent.
type JoinRequest struct {
	Token               uint64
	Name, Zone, Address string
	MaxFormatVersion    uint32
	// IsRejoin says that this process has been a member before (D5).
	IsRejoin bool
	// NeedsZoneCheck says that Zone is a default, and that this disk has never joined (M7).
	NeedsZoneCheck bool
	// Process is the process id of the sender's last membership, or 0 (H14).
	Process clustermap.Incarnation
	// IsWaiting says that the sender must not join yet, and only needs a reply (M8).
	IsWaiting bool
	// DiskEpoch becomes clustermap.Member.DiskEpoch.
	DiskEpoch uint64
	// IsEphemeral is lost in format 5, in which such a sender therefore always waits (M27).
	IsEphemeral bool
	// LeaderlessEpoch is as in LeaseRequest.
	LeaderlessEpoch uint64
}

// Kind implements wire.Message.
func (*JoinRequest) Kind() wire.Kind { return JoinRequestKind }

// Code implements wire.Codable.
func (m *JoinRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.Token)
	wire.String(c, &m.Name)
	wire.String(c, &m.Zone)
	wire.String(c, &m.Address)
	wire.Uint(c, &m.MaxFormatVersion)
	if c.Version() < 6 {
		var unused clustermap.Parameters
		unused.Code(c)
	}
	wire.Bool(c, &m.IsRejoin)
	wire.Bool(c, &m.NeedsZoneCheck)
	if c.Version() > wire.MaplessVersion {
		wire.Uint(c, &m.Process)
		wire.Bool(c, &m.IsWaiting)
	}
	if c.Version() >= 6 {
		wire.Uint(c, &m.DiskEpoch)
		wire.Bool(c, &m.IsEphemeral)
	}
	if c.Version() >= wire.Format7 {
		wire.Uint(c, &m.LeaderlessEpoch)
	}
}

// JoinReply answers a JoinRequest. Incarnation is 0 while the node must wait.
type JoinReply struct {
	Token       uint64
	Incarnation clustermap.Incarnation
	// MapSource is a node from which to fetch the map of Epoch.
	Epoch     uint64
	MapSource string
	// HolderAddress is set if a node with the same name keeps renewing.
	HolderAddress string
	RequiresZone  bool
	// IsStableName refuses an ephemeral node (M27).
	IsStableName bool
}

// Kind implements wire.Message.
func (*JoinReply) Kind() wire.Kind { return JoinReplyKind }

// Code implements wire.Codable.
func (m *JoinReply) Code(c *wire.Codec) {
	wire.Uint(c, &m.Token)
	wire.Uint(c, &m.Incarnation)
	wire.Uint(c, &m.Epoch)
	wire.String(c, &m.MapSource)
	wire.String(c, &m.HolderAddress)
	wire.Bool(c, &m.RequiresZone)
	if c.Version() >= 6 {
		wire.Bool(c, &m.IsStableName)
	}
	if c.Version() >= 5 {
		SkipExits(c)
	}
}

// SyncReport is a member's outcome of one reconfiguration (R5, R8).
type SyncReport struct {
	Partition    clustermap.PartitionID
	ConfigNumber uint64
	Blocked      bool
}

// Code implements wire.Codable.
func (r *SyncReport) Code(c *wire.Codec) {
	wire.Uint(c, &r.Partition)
	wire.Uint(c, &r.ConfigNumber)
	wire.Bool(c, &r.Blocked)
}

// LeaseRequest renews a lease, and carries all else that a member tells the leader.
type LeaseRequest struct {
	Incarnation clustermap.Incarnation
	// SentAt is on the member's clocks. The reply echoes it.
	SentAt clock.Instant
	// Origin is the member's address if a coordinator relayed the request.
	Origin                    string
	Draining, Decommissioning bool
	// Leaving says that the member has relinquished its lease permanently (M9).
	Leaving bool
	Reports []SyncReport
	Logs    clustermap.LogReport
	Health  health.Report
	Time    clustertime.Report
	// AvailableSince is as in LeaseReply, as far as the member knows from the map of Epoch (N6).
	AvailableSince int64
	Epoch          uint64
	// IsReceiving is as in WatcherNotice.
	IsReceiving bool
	// DiskEpoch is one that the member's disk has durably stored, or 0 (R8).
	DiskEpoch uint64
	// LeaderlessEpoch is that of the last map under which writes went on for long without a leader, or 0 (R25).
	LeaderlessEpoch uint64
	// HadEmptyDisk says that the process has started on a replica store without marks (R23).
	HadEmptyDisk bool
	// Format5Loss is what the member has seen declared in format 5, until a map records a loss (M22).
	Format5Loss clustermap.DataLoss
}

// Kind implements wire.Message.
func (*LeaseRequest) Kind() wire.Kind { return LeaseRequestKind }

// Code implements wire.Codable.
func (m *LeaseRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.Incarnation)
	codeInstant(c, &m.SentAt)
	wire.String(c, &m.Origin)
	wire.Bool(c, &m.Draining)
	wire.Bool(c, &m.Decommissioning)
	wire.Bool(c, &m.Leaving)
	wire.Slice(c, &m.Health.Unreachable, wire.Uint)
	wire.Slice(c, &m.Reports, wire.Struct)
	m.Logs.Code(c)
	m.Health.Code(c)
	m.Time.Code(c)
	wire.Int(c, &m.AvailableSince)
	wire.Uint(c, &m.Epoch)
	if wire.Bool(c, &m.IsReceiving); c.Version() >= 6 {
		wire.Uint(c, &m.DiskEpoch)
	}
	if c.Version() >= wire.Format7 {
		wire.Uint(c, &m.LeaderlessEpoch)
		wire.Bool(c, &m.HadEmptyDisk)
		m.Format5Loss.Code(c)
	}
}

// LeaseReply grants a lease of Duration from SentAt, or refuses it with Duration 0.
type LeaseReply struct {
	Incarnation clustermap.Incarnation
	SentAt      clock.Instant
	Duration    time.Duration
	// Origin is the address to which the recipient relays the reply, if any.
	Origin        string
	Leader        LeaderInfo
	Epoch         uint64
	RegistryIndex uint64
	Assessment    health.Assessment
	Time          clustertime.Grant
	// AvailableSince is the end of the last outage of any partition in Unix milliseconds, or 0 if unknown (N6).
	AvailableSince int64
}

// Kind implements wire.Message.
func (*LeaseReply) Kind() wire.Kind { return LeaseReplyKind }

// Code implements wire.Codable.
func (m *LeaseReply) Code(c *wire.Codec) {
	wire.Uint(c, &m.Incarnation)
	codeInstant(c, &m.SentAt)
	wire.Int(c, &m.Duration)
	wire.String(c, &m.Origin)
	m.Leader.Code(c)
	wire.Uint(c, &m.Epoch)
	wire.Uint(c, &m.RegistryIndex)
	m.Assessment.Code(c)
	m.Time.Code(c)
	wire.Int(c, &m.AvailableSince)
}

// MapRequest asks any node for the maps after Epoch.
type MapRequest struct {
	HasMap bool
	Epoch  uint64
}

// Kind implements wire.Message.
func (*MapRequest) Kind() wire.Kind { return MapRequestKind }

// Code implements wire.Codable.
func (m *MapRequest) Code(c *wire.Codec) {
	wire.Bool(c, &m.HasMap)
	wire.Uint(c, &m.Epoch)
}

// MapUpdate carries the map of Epoch, either in full or as the consecutive
// changes that end there. Both stay encoded, because one encoding serves many
// recipients.
type MapUpdate struct {
	Epoch   uint64
	FullMap []byte
	Changes [][]byte
	// ForwardTo lists addresses to which the recipient forwards the update.
	ForwardTo []string
	// Position is that of the map of Epoch (M29).
	Position Position
}

// Kind implements wire.Message.
func (*MapUpdate) Kind() wire.Kind { return MapUpdateKind }

// Code implements wire.Codable.
func (m *MapUpdate) Code(c *wire.Codec) {
	wire.Uint(c, &m.Epoch)
	wire.Bytes(c, &m.FullMap)
	wire.Slice(c, &m.Changes, wire.Bytes)
	wire.Slice(c, &m.ForwardTo, wire.String)
	if c.Version() >= 5 {
		SkipExits(c)
	}
	m.Position.codeTrailing(c)
}

// RemovalRequest is an operator's request to remove a stopped node.
type RemovalRequest struct {
	ID       uint64
	Name     string
	DiskLost bool
	// AcceptsDataLoss lets DiskLost take effect although it can lose writes (M22).
	AcceptsDataLoss bool
	// LastIncarnation keeps a delayed request from affecting a node that
	// returned after the operator decided (M1).
	LastIncarnation clustermap.Incarnation
}

// Kind implements wire.Message.
func (*RemovalRequest) Kind() wire.Kind { return RemovalRequestKind }

// Code implements wire.Codable.
func (m *RemovalRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.String(c, &m.Name)
	wire.Bool(c, &m.DiskLost)
	wire.Uint(c, &m.LastIncarnation)
	if c.Version() >= 6 {
		wire.Bool(c, &m.AcceptsDataLoss)
	} else if c.Decoding() {
		m.AcceptsDataLoss = isAcceptingID(m.ID)
	}
}

// RemovalReply completes a RemovalRequest, or refuses it with IsRunning.
type RemovalReply struct {
	ID        uint64
	IsRunning bool
	// MissingMemberCount, unless it is 0, refuses a declaration until that many more members run (M20).
	MissingMemberCount int
}

// Kind implements wire.Message.
func (*RemovalReply) Kind() wire.Kind { return removalReplyKind }

// Code implements wire.Codable.
func (m *RemovalReply) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Bool(c, &m.IsRunning)
	wire.Int(c, &m.MissingMemberCount)
}

// PayloadKind says what a CoordinatorMessage carries besides its start vector.
type PayloadKind uint8

// The kinds of payloads.
const (
	NoPayload               PayloadKind = iota
	RaftPayload                         // a raftpb.Message
	LogRequestPayload                   // empty: asks for a LogReportPayload (M6, step 4)
	LogReportPayload                    // the sender's RaftLog
	ChallengePayload                    // empty: asks for any answer (M7)
	DeclarationQueryPayload             // a name: asks the caller of RemoveNode, whose ID is 0, to confirm its declaration (M19)
	DeclarationPayload                  // that name, with the start vector of the query
)

// CoordinatorMessage is the envelope of all traffic between coordinators.
type CoordinatorMessage struct {
	From, To uint64
	Name     string
	// IsDiskLost repeats an operator's declaration about the sender's former disk (M6).
	IsDiskLost bool
	// Resigning asks the leader to replace the sender, which is draining (M9).
	Resigning bool
	// IsRunning says that the sender runs Raft, so its log is not from an old disk (M6).
	IsRunning bool
	// WallTime is the sender's wall clock, which no release reads.
	WallTime    time.Duration
	Starts      StartVector
	PayloadKind PayloadKind
	Payload     []byte
}

// Kind implements wire.Message.
func (*CoordinatorMessage) Kind() wire.Kind { return CoordinatorKind }

// Code implements wire.Codable.
func (m *CoordinatorMessage) Code(c *wire.Codec) {
	wire.Uint(c, &m.From)
	wire.Uint(c, &m.To)
	wire.String(c, &m.Name)
	wire.Bool(c, &m.IsDiskLost)
	wire.Bool(c, &m.Resigning)
	wire.Int(c, &m.WallTime)
	m.Starts.Code(c)
	wire.Uint(c, &m.PayloadKind)
	wire.Bytes(c, &m.Payload)
	if c.Version() >= 6 {
		wire.Bool(c, &m.IsRunning)
	}
}

func codeInstant(c *wire.Codec, instant *clock.Instant) {
	wire.Int(c, &instant.Monotonic)
	wire.Int(c, &instant.Wall)
}

// ExpectsAnswer reports whether a silence after message suggests a broken link (M15).
func ExpectsAnswer(message wire.Message) bool {
	kind := message.Kind()
	return kind == JoinRequestKind || kind == LeaseRequestKind || kind == CoordinatorKind || kind == MapRequestKind
}

// IsAnnouncement reports whether message is the leader's own, which it sends unasked. That does not
// show that the leader receives this node's frames (M15).
func IsAnnouncement(fromAddress string, message wire.Message) bool {
	announcement, isDiscovery := message.(*DiscoveryMessage)
	return isDiscovery && announcement.Leader.Address == fromAddress
}

// SkipExits codes the list of ended processes, which only format 5 has, as empty.
func SkipExits(c *wire.Codec) {
	if c.Version() == 5 {
		wire.Slice(c, new([]clustermap.Incarnation), wire.Uint)
	}
}

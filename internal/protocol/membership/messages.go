package membership

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/health"
)

const (
	discoveryKind = wire.FirstMembershipKind + iota
	joinRequestKind
	joinReplyKind
	leaseRequestKind
	leaseReplyKind
	mapRequestKind
	mapUpdateKind
	removalRequestKind
	removalReplyKind
	coordinatorKind
	settingsRequestKind
	timeStepRequestKind
	exitNoticeKind
	watcherNoticeKind
	contactKind
)

const termRequestKind wire.Kind = 30

// NewMessage returns an empty message of the given kind, or nil if the kind
// does not belong to this layer. The messages identify their own senders and
// recipients, so none of them is subject to the checks of a frame's header (M1).
func NewMessage(kind wire.Kind) wire.Message {
	switch kind {
	case discoveryKind:
		return new(discoveryMessage)
	case joinRequestKind:
		return new(joinRequest)
	case joinReplyKind:
		return new(joinReply)
	case leaseRequestKind:
		return new(leaseRequest)
	case leaseReplyKind:
		return new(leaseReply)
	case mapRequestKind:
		return new(mapRequest)
	case mapUpdateKind:
		return new(mapUpdate)
	case removalRequestKind:
		return new(removalRequest)
	case removalReplyKind:
		return new(removalReply)
	case coordinatorKind:
		return new(coordinatorMessage)
	case settingsRequestKind:
		return new(SettingsRequest)
	case timeStepRequestKind:
		return new(timeStepRequest)
	case contactKind:
		return new(contactMessage)
	case watcherNoticeKind:
		return new(watcherNotice)
	case absenceRequestKind:
		return new(absenceRequest)
	case absenceReplyKind:
		return new(absenceReply)
	case termRequestKind:
		return new(termRequest)
	case exitNoticeKind:
		return new(exitNotice)
	default:
		return nil
	}
}

// RequiresMinVersion reports whether messages of kind decode only from wire.MinVersion on.
// A node of the previous release sends the others before it has a map, and its leader
// answers a join with them in a cluster that has not raised its format (M12).
func RequiresMinVersion(kind wire.Kind) bool {
	return kind == leaseRequestKind || kind == leaseReplyKind || kind == removalReplyKind || kind == watcherNoticeKind
}

// leaderInfo identifies the leader of a Raft term. Term 0 means none.
type leaderInfo struct {
	Term          uint64
	Name, Address string
}

func (i *leaderInfo) Code(c *wire.Codec) {
	wire.Uint(c, &i.Term)
	wire.String(c, &i.Name)
	wire.String(c, &i.Address)
}

// addressHint says that a node sent a message from Address, Age ago.
type addressHint struct {
	Name, Address string
	Age           time.Duration
}

func (h *addressHint) Code(c *wire.Codec) {
	wire.String(c, &h.Name)
	wire.String(c, &h.Address)
	wire.Int(c, &h.Age)
}

// discoveryMessage shares what the sender knows about the coordinators.
type discoveryMessage struct {
	Name         string
	ExpectsReply bool
	Registry     registry
	Hints        []addressHint
	Leader       leaderInfo
	// ResumeID tells the recipient that it is the coordinator with this ID, and
	// that the sender has no leader without it.
	ResumeID uint64
	// AwaitsDeclaration says that the sender's empty disk blocks the coordinators (M6).
	AwaitsDeclaration bool
}

func (*discoveryMessage) Kind() wire.Kind { return discoveryKind }

func (m *discoveryMessage) Code(c *wire.Codec) {
	wire.String(c, &m.Name)
	wire.Bool(c, &m.ExpectsReply)
	m.Registry.Code(c)
	wire.Slice(c, &m.Hints, wire.Struct)
	m.Leader.Code(c)
	wire.Uint(c, &m.ResumeID)
	wire.Bool(c, &m.AwaitsDeclaration)
}

// joinRequest asks the leader for an incarnation. Token is random, and makes
// the request idempotent.
type joinRequest struct {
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
}

func (*joinRequest) Kind() wire.Kind { return joinRequestKind }

func (m *joinRequest) Code(c *wire.Codec) {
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
}

// joinReply answers a joinRequest. Incarnation is 0 while the node must wait.
type joinReply struct {
	Token       uint64
	Incarnation clustermap.Incarnation
	// MapSource is a node from which to fetch the map of Epoch.
	Epoch     uint64
	MapSource string
	// HolderAddress is set if a node with the same name keeps renewing.
	HolderAddress string
	RequiresZone  bool
}

func (*joinReply) Kind() wire.Kind { return joinReplyKind }

func (m *joinReply) Code(c *wire.Codec) {
	wire.Uint(c, &m.Token)
	wire.Uint(c, &m.Incarnation)
	wire.Uint(c, &m.Epoch)
	wire.String(c, &m.MapSource)
	wire.String(c, &m.HolderAddress)
	wire.Bool(c, &m.RequiresZone)
	if c.Version() >= 5 {
		skipExits(c)
	}
}

// syncReport is a member's outcome of one reconfiguration (R5, R8).
type syncReport struct {
	Partition    clustermap.PartitionID
	ConfigNumber uint64
	Blocked      bool
}

func (r *syncReport) Code(c *wire.Codec) {
	wire.Uint(c, &r.Partition)
	wire.Uint(c, &r.ConfigNumber)
	wire.Bool(c, &r.Blocked)
}

// leaseRequest renews a lease, and carries all else that a member tells the leader.
type leaseRequest struct {
	Incarnation clustermap.Incarnation
	// SentAt is on the member's clocks. The reply echoes it.
	SentAt clock.Instant
	// Origin is the member's address if a coordinator relayed the request.
	Origin                    string
	Draining, Decommissioning bool
	// Leaving says that the member has relinquished its lease for good (M9).
	Leaving bool
	Reports []syncReport
	Logs    clustermap.LogReport
	Health  health.Report
	Time    clustertime.Report
	// AvailableSince is as in leaseReply, as far as the member knows from the map of Epoch (N6).
	AvailableSince int64
	Epoch          uint64
	// IsReceiving is as in watcherNotice.
	IsReceiving bool
}

func (*leaseRequest) Kind() wire.Kind { return leaseRequestKind }

func (m *leaseRequest) Code(c *wire.Codec) {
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
	wire.Bool(c, &m.IsReceiving)
}

// leaseReply grants a lease of Duration from SentAt, or refuses it with Duration 0.
type leaseReply struct {
	Incarnation clustermap.Incarnation
	SentAt      clock.Instant
	Duration    time.Duration
	// Origin is the address to which the recipient relays the reply, if any.
	Origin        string
	Leader        leaderInfo
	Epoch         uint64
	RegistryIndex uint64
	Assessment    health.Assessment
	Time          clustertime.Grant
	// AvailableSince is the end of the last outage of any partition in Unix milliseconds, or 0 if unknown (N6).
	AvailableSince int64
}

func (*leaseReply) Kind() wire.Kind { return leaseReplyKind }

func (m *leaseReply) Code(c *wire.Codec) {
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

// mapRequest asks any node for the maps after Epoch.
type mapRequest struct {
	HasMap bool
	Epoch  uint64
}

func (*mapRequest) Kind() wire.Kind { return mapRequestKind }

func (m *mapRequest) Code(c *wire.Codec) {
	wire.Bool(c, &m.HasMap)
	wire.Uint(c, &m.Epoch)
}

// mapUpdate carries the map of Epoch, either in full or as the consecutive
// changes that end there. Both stay encoded, because one encoding serves many
// recipients.
type mapUpdate struct {
	Epoch   uint64
	FullMap []byte
	Changes [][]byte
	// ForwardTo lists addresses to which the recipient forwards the update.
	ForwardTo []string
}

func (*mapUpdate) Kind() wire.Kind { return mapUpdateKind }

func (m *mapUpdate) Code(c *wire.Codec) {
	wire.Uint(c, &m.Epoch)
	wire.Bytes(c, &m.FullMap)
	wire.Slice(c, &m.Changes, wire.Bytes)
	wire.Slice(c, &m.ForwardTo, wire.String)
	if c.Version() >= 5 {
		skipExits(c)
	}
}

// removalRequest is an operator's request to remove a stopped node.
type removalRequest struct {
	ID       uint64
	Name     string
	DiskLost bool
	// AcceptsDataLoss lets DiskLost take effect although it can lose writes (M22).
	AcceptsDataLoss bool
	// LastIncarnation keeps a delayed request from affecting a node that
	// returned after the operator decided (M1).
	LastIncarnation clustermap.Incarnation
}

func (*removalRequest) Kind() wire.Kind { return removalRequestKind }

func (m *removalRequest) Code(c *wire.Codec) {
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

// removalReply completes a removalRequest, or refuses it with IsRunning.
type removalReply struct {
	ID        uint64
	IsRunning bool
	// MissingMemberCount, unless it is 0, refuses a declaration until that many more members run (M20).
	MissingMemberCount int
}

func (*removalReply) Kind() wire.Kind { return removalReplyKind }

func (m *removalReply) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Bool(c, &m.IsRunning)
	wire.Int(c, &m.MissingMemberCount)
}

// payloadKind says what a coordinatorMessage carries besides its start vector.
type payloadKind uint8

const (
	noPayload               payloadKind = iota
	raftPayload                         // a raftpb.Message
	logRequestPayload                   // empty: asks for a logReportPayload (M6, step 4)
	logReportPayload                    // the sender's raftLog
	challengePayload                    // empty: asks for any answer (M7)
	declarationQueryPayload             // a name: asks the caller of RemoveNode, whose ID is 0, to confirm its declaration (M19)
	declarationPayload                  // that name, with the start vector of the query
)

// coordinatorMessage is the envelope of all traffic between coordinators.
type coordinatorMessage struct {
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
	Starts      startVector
	PayloadKind payloadKind
	Payload     []byte
}

func (*coordinatorMessage) Kind() wire.Kind { return coordinatorKind }

func (m *coordinatorMessage) Code(c *wire.Codec) {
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

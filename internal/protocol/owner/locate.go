package owner

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/admission"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

// locateAttempt is the lookup of a Locate. It moves nothing, so it does not hold
// back other requests for the key.
type locateAttempt struct {
	scheduled
	task  *task
	id    uint64
	timer lookup.RetryTimer
	// rejoined has the members that may have an unverified handle of the key, and have yet to answer.
	rejoined []clustermap.Incarnation
	// awaitsOwner is set until the owner, if there is one, has answered.
	awaitsOwner bool
	// emptySequence is that under which the owner has last answered without a record, or 0.
	emptySequence uint64
	// confirmID, if not 0, is the confirmation of the node's membership, and isConfirmed is set once that has arrived (O7).
	confirmID   uint64
	isConfirmed bool
	// isAnswered is set while the location only awaits that confirmation.
	isAnswered bool
}

func (a *locateAttempt) IsAwaited() bool { return !a.task.isDone() }

// locator runs the requests that ask where a record is.
type locator struct {
	*shardState
	tasks      *taskTable
	scheduler  *admission.Scheduler
	replicator Replicator
	// verifiedMembers have rejoined, and have since told a Locate that they have no unverified handle.
	verifiedMembers map[clustermap.Incarnation]bool
}

func (l *locator) startLocate(t *task) {
	t.locate = &locateAttempt{task: t}
	if l.scheduler.Admit(t.locate, admission.Locates, admission.Peers{l.findPartition(t.request.Key).Home}, l.now.Monotonic) {
		l.sendLocate(t)
	}
}

// sendLocate asks the home for the owner of t's key.
func (l *locator) sendLocate(t *task) {
	attempt := t.locate
	delete(l.tasks.locates, attempt.id)
	attempt.id = l.allocateID()
	l.tasks.locates[attempt.id] = t
	attempt.rejoined, attempt.awaitsOwner, attempt.isAnswered = nil, true, false
	for index := range l.clusterMap.Members {
		if member := &l.clusterMap.Members[index]; member.GetProcess() != member.Incarnation && !l.verifiedMembers[member.Incarnation] {
			attempt.rejoined = append(attempt.rejoined, member.Incarnation)
		}
	}
	attempt.timer.Schedule(l.now.Monotonic, l.config.getBackoff())
	l.tasks.setTimer(t, min(t.deadline, attempt.timer.DueAt))
	l.sendToHome(&lookup.Request{Key: t.request.Key, Purpose: lookup.PurposeLocate, ID: attempt.id, Timeout: attempt.timer.Interval})
	trustsLease := !l.config.ConfirmReads && !t.request.ConfirmRead && l.host.HasLease(l.now)
	if attempt.confirmID == 0 && !trustsLease && l.hasReadBarrier(t.request.Key) {
		attempt.confirmID = l.allocateID()
		l.tasks.locates[attempt.confirmID] = t
		l.replicator.Confirm(t.request.Key, 0, attempt.confirmID)
	}
}

// hasReadBarrier reports whether a confirmation of key needs no ownership of its record (O25).
func (l *locator) hasReadBarrier(key string) bool {
	partition := l.findPartition(key)
	return l.clusterMap.GetFormatVersion() >= finalFormatVersion && partition.HasSets && partition.IsPlaced()
}

// finishLocate returns the location once the node has shown that it was still a member. One that is cut off, alone
// or with the home and the owner, would return a holder that has been replaced (O7). Without a read barrier, the lease is the proof.
func (l *locator) finishLocate(t *task) {
	attempt := t.locate
	if attempt.isAnswered = true; attempt.isConfirmed || attempt.confirmID == 0 && l.host.HasLease(l.host.Now()) {
		l.tasks.complete(t, nil)
	}
}

// handleConfirmed ignores confirmation id unless it belongs to a Locate.
func (l *locator) handleConfirmed(id uint64) {
	t := l.tasks.locates[id]
	if t == nil {
		return
	}
	if t.locate.isConfirmed = true; t.locate.isAnswered {
		l.finishLocate(t)
	}
}

func (l *locator) handleLocated(message *lookup.Answer) {
	t := l.tasks.locates[message.Attempt.ID]
	if t == nil || t.locate.isAnswered {
		return
	}
	t.request.AsLocate().Location = clientapi.Location{
		Partition: l.clusterMap.HashKey(message.Key),
		Home:      l.findPartition(message.Key).Home,
		Owner:     message.Owner,
		Sequence:  message.Sequence,
	}
	if message.Owner == 0 {
		l.queryRejoinedMembers(t)
	} else {
		l.host.Send(message.Owner, &holderQuery{Key: message.Key, ID: message.Attempt.ID})
	}
}

// queryRejoinedMembers continues a Locate that has found no current handle (H17).
func (l *locator) queryRejoinedMembers(t *task) {
	attempt := t.locate
	attempt.awaitsOwner = false
	for _, member := range attempt.rejoined {
		l.host.Send(member, &holderQuery{Key: t.request.Key, ID: attempt.id})
	}
	if len(attempt.rejoined) == 0 {
		l.finishLocate(t)
	}
}

// handleHolderQuery does not answer for an unverified handle, whose token may have ended.
// It resumes the handle, and the next attempt of the Locate finds the result.
func (shard *Shard) handleHolderQuery(from clustermap.Incarnation, message *holderQuery) {
	if h := shard.handles.unverified.findKey(message.Key); h != nil {
		if !h.isUrgent {
			shard.handles.sweep.expedite(h)
		}
		return
	}
	e := shard.entries.find(message.Key)
	if shard.locator.isHolderUndecided(e, shard.origins.byKey[message.Key]) {
		shard.tokenReporter.repeatReport(e)
		return
	}
	answered := &holderAnswer{ID: message.ID, IsVerified: shard.hasVerifiedAllHandles()}
	if e != nil {
		answered.RecordBytes = len(e.readable.get())
		if h := e.handle; h != nil {
			answered.Token, answered.AcquiredAt = h.token, h.acquiredAt
		}
		if stored := decodeMetadata(e.metadata).Token; stored.IsLive() {
			answered.LiveToken = stored.Token
		}
	}
	shard.host.Send(from, answered)
}

// isHolderUndecided reports whether the record of e and o, which may be nil, is arriving, or has no handle here although its committed token is attached
// to a member. That token's handle lasts until an acquire commits, or a report (H19) resumes it. The next attempt of the Locate finds the result.
func (l *locator) isHolderUndecided(e *entry, o *origin) bool {
	if e == nil {
		return o != nil && o.lookupID != 0
	}
	process, _ := session.DecodeAttachment(e.holder)
	member := l.clusterMap.FindMemberByProcess(process)
	return e.handle == nil && member != nil && (!member.Draining || e.isHeld())
}

func (l *locator) handleHolderAnswer(from clustermap.Incarnation, message *holderAnswer) {
	t := l.tasks.locates[message.ID]
	if t == nil || t.locate.isAnswered {
		return
	}
	attempt, location := t.locate, &t.request.AsLocate().Location
	if from != location.Owner && message.Token != 0 {
		l.sendLocate(t) // The handle has resumed since the home answered.
		return
	}
	if from == location.Owner && message.Token == 0 && message.RecordBytes == 0 && attempt.emptySequence != location.Sequence {
		attempt.emptySequence = location.Sequence
		l.sendLocate(t) // The record may have left that owner since the home answered.
		return
	}
	if index := slices.Index(attempt.rejoined, from); index >= 0 {
		attempt.rejoined, l.verifiedMembers[from] = slices.Delete(attempt.rejoined, index, index+1), message.IsVerified
	}
	if from == location.Owner {
		location.Token, location.AcquiredAt, location.RecordBytes = message.Token, message.AcquiredAt, message.RecordBytes
		location.LiveToken = message.LiveToken
	}
	switch {
	case location.Token != 0 || len(attempt.rejoined) == 0 && !attempt.awaitsOwner:
		l.finishLocate(t)
	case from == location.Owner && attempt.awaitsOwner:
		l.queryRejoinedMembers(t)
	}
}

// holderQuery goes from the origin of a Locate to the owner that the home has named, and to members that have rejoined.
type holderQuery struct {
	Key string
	ID  uint64
}

func (*holderQuery) Kind() wire.Kind { return kindHolderQuery }

func (m *holderQuery) Code(c *wire.Codec) {
	wire.String(c, &m.Key)
	wire.Uint(c, &m.ID)
}

// holderAnswer has the owner's part of a clientapi.Location.
type holderAnswer struct {
	ID, Token   uint64
	AcquiredAt  uint32
	RecordBytes int
	// IsVerified is set if the sender has no unverified handle of any key.
	IsVerified bool
	LiveToken  uint64
}

func (*holderAnswer) Kind() wire.Kind { return kindHolderAnswer }

func (m *holderAnswer) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Uint(c, &m.Token)
	wire.Uint(c, &m.AcquiredAt)
	wire.Int(c, &m.RecordBytes)
	wire.Bool(c, &m.IsVerified)
	wire.Uint(c, &m.LiveToken)
}

package ownership

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/admission"
)

// locateAttempt is the lookup of a Locate. It moves nothing, so it does not hold
// back other requests for the key.
type locateAttempt struct {
	singleTask
	id    uint64
	timer retryTimer
}

func (l *Layer) startLocate(t *task) {
	t.locate = &locateAttempt{singleTask: singleTask{task: t}}
	if l.scheduler.Admit(&t.locate.singleTask, admission.Locates, admission.Peers{l.findPartition(t.request.Key).Home}, l.now.Monotonic) {
		l.sendLocate(t)
	}
}

// sendLocate asks the home for the owner of t's key.
func (l *Layer) sendLocate(t *task) {
	attempt := t.locate
	delete(l.locates, attempt.id)
	attempt.id = l.allocateID()
	l.locates[attempt.id] = t
	attempt.timer.schedule(l.now.Monotonic, &l.config)
	l.taskTimers[t.index] = min(t.deadline, attempt.timer.dueAt)
	l.sendToHome(&lookup{Key: t.request.Key, Purpose: purposeLocate, ID: attempt.id, Timeout: attempt.timer.interval})
}

func (l *Layer) handleLocated(message *answer) {
	t := l.locates[message.Attempt.ID]
	if t == nil {
		return
	}
	t.request.Location = clientapi.Location{
		Partition: l.clusterMap.HashKey(message.Key),
		Home:      l.findPartition(message.Key).Home,
		Owner:     message.Owner,
		Sequence:  message.Sequence,
	}
	if message.Owner == 0 {
		l.completeTask(t, nil)
	} else {
		l.host.Send(message.Owner, &holderQuery{Key: message.Key, ID: message.Attempt.ID})
	}
}

func (l *Layer) handleHolderQuery(from clustermap.Incarnation, message *holderQuery) {
	answered := &holderAnswer{ID: message.ID}
	if e := l.findEntry(message.Key); e != nil {
		answered.RecordBytes = len(e.readable.get())
		if h := e.handle; h != nil {
			answered.Token, answered.AcquiredAt = h.token, h.acquiredAt
		}
	}
	l.host.Send(from, answered)
}

func (l *Layer) handleHolderAnswer(message *holderAnswer) {
	if t := l.locates[message.ID]; t != nil {
		location := &t.request.Location
		location.Token, location.AcquiredAt, location.RecordBytes = message.Token, message.AcquiredAt, message.RecordBytes
		l.completeTask(t, nil)
	}
}

// holderQuery goes from the origin of a Locate to the owner that the home has named.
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
}

func (*holderAnswer) Kind() wire.Kind { return kindHolderAnswer }

func (m *holderAnswer) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Uint(c, &m.Token)
	if c.Version() >= 4 {
		wire.Uint(c, &m.AcquiredAt)
		wire.Int(c, &m.RecordBytes)
	}
}

package ownership

import (
	"strings"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/admission"
)

// This file detaches the tokens that have no handle in this process (H18). No owner
// can tell that by itself, because an unverified handle is invisible to it.

// detachment asks a record's owner to detach one token, and no other.
type detachment struct {
	Token uint64
	// IsUnreturned is set if the acquire of Token has failed, so that no caller has the token.
	IsUnreturned bool
	// IsUndelivered is set if the acquire has succeeded, but its reply has not reached the client (H23).
	IsUndelivered bool
}

// Code implements wire.Codable. In format 3 the call is empty, which detaches any token without a handle.
func (d *detachment) Code(c *wire.Codec) {
	if c.Version() < 4 {
		return
	}
	if wire.Uint(c, &d.Token); d.Token != 0 {
		wire.Bool(c, &d.IsUnreturned)
	}
	if d.Token != 0 && c.Version() >= 5 {
		wire.Bool(c, &d.IsUndelivered)
	}
}

type queuedDetachment struct {
	key string
	detachment
}

func (p *Process) queueDetachment(key string, d detachment) {
	queued := queuedDetachment{strings.Clone(key), d}
	p.detachQueue = append(p.detachQueue, queued)
	if !d.IsUnreturned {
		return
	}
	if p.unreturned == nil {
		p.unreturned = map[queuedDetachment]bool{}
	}
	p.unreturned[queued] = true
}

// startDetachments shares the window of hints, and precedes them.
func (l *Layer) startDetachments() {
	for len(l.process.detachQueue) > 0 && l.scheduler.CountFreeSlots(admission.Hints) > 0 {
		next, format := takeFirst(&l.process.detachQueue), l.clusterMap.GetFormatVersion()
		l.startHint(&Request{Key: next.key, detached: next.detachment}, func(err error) {
			delete(l.process.unreturned, next)
			// An owner that has the next format may have ignored an empty call.
			if err != nil || format != l.clusterMap.GetFormatVersion() {
				l.process.queueDetachment(next.key, next.detachment)
			}
		})
	}
}

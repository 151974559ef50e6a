package ownership

import (
	"strings"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file detaches the tokens that have no handle in this process (H18). No owner
// can tell that by itself, because an unverified handle is invisible to it.

// detachment asks a record's owner to detach one token, and no other.
type detachment struct {
	Token uint64
	// IsUnreturned is set if the acquire of Token has failed, so that no caller has the token.
	IsUnreturned bool
}

// Code implements wire.Codable. In format 3 the call is empty, which detaches any token without a handle.
func (d *detachment) Code(c *wire.Codec) {
	if c.Version() < 4 {
		return
	}
	if wire.Uint(c, &d.Token); d.Token != 0 {
		wire.Bool(c, &d.IsUnreturned)
	}
}

type queuedDetachment struct {
	key string
	detachment
}

func (p *Process) queueDetachment(key string, d detachment) {
	p.detachQueue = append(p.detachQueue, queuedDetachment{strings.Clone(key), d})
}

// startDetachments shares the window of hints, and precedes them.
func (l *Layer) startDetachments() {
	for len(l.process.detachQueue) > 0 && l.hints.hasFreeSlot() {
		next, format := takeFirst(&l.process.detachQueue), l.clusterMap.GetFormatVersion()
		l.dispatch(l.addInternalTask(&Request{Key: next.key, detached: next.detachment}, &l.hints, func(err error) {
			// An owner that has the next format may have ignored an empty call.
			if err != nil || format != l.clusterMap.GetFormatVersion() {
				l.process.queueDetachment(next.key, next.detachment)
			}
		}))
	}
}

// detachToken starts the grace period of the token that d names, if it is attached.
func (l *Layer) detachToken(p *pipeline, d detachment) {
	if isAttached(p.latest.holder) && p.latest.getToken().Token == d.Token {
		l.expireToken(p)
		l.applyExpiry(p)
	}
}

package ownership

import "github.com/roamkv/roamkv/internal/model/clustermap"

// Slots expire, so windows alone do not bound what a node queues at one slow peer.
// A key therefore also waits while the peers that it needs are congested (B5).

// peerPair names the peers of a group of keys. It may name one twice.
type peerPair [2]clustermap.Incarnation

func (l *Layer) areCongested(peers peerPair) bool {
	return l.host.IsCongested(peers[0]) && l.host.IsCongested(peers[1])
}

// admitLookup is admitOrigin for a lookup.
func (l *Layer) admitLookup(o *origin, q *originQueue) bool {
	if home := l.findPartition(o.key).Home; o.waitsIn != q && l.host.IsCongested(home) {
		l.awaitPeers(o, peerPair{home, home})
		return false
	}
	return l.admitOrigin(o, q)
}

// admitLocalTasks is admitOrigin for requests on an owned record. A record that
// has just arrived needs no second slot.
func (l *Layer) admitLocalTasks(o *origin) bool {
	q := &l.admission.local
	if o.slot.window != nil && o.slot.window != &q.window {
		return true
	}
	if o.waitsIn != q {
		if voters, isBlocked := l.findBlockingVoters(o.key); isBlocked {
			l.awaitPeers(o, voters)
			return false
		}
	}
	return l.admitOrigin(o, q)
}

// findBlockingVoters returns congested voters without which key has no write quorum.
func (l *Layer) findBlockingVoters(key string) (congested peerPair, isBlocked bool) {
	voters := l.findPartition(key).Voters
	promptCount := len(voters)
	for index := range voters {
		if voter := voters[index].Incarnation; l.host.IsCongested(voter) {
			if promptCount--; congested[0] == 0 {
				congested[0] = voter
			}
			congested[1] = voter
		}
	}
	return congested, congested[0] != 0 && promptCount < clustermap.WriteQuorumSize(len(voters))
}

// canStartAtOnce reports whether t, which is the only task of its key, need not wait.
func (l *Layer) canStartAtOnce(t *task) bool {
	if l.admission.local.admitsAtOnce() {
		if _, isBlocked := l.findBlockingVoters(t.request.Key); !isBlocked {
			return true
		}
	}
	return !l.needsLocalSlot(t)
}

func (l *Layer) awaitPeers(o *origin, peers peerPair) {
	if o.slot.release(); o.waitsIn != &l.admission.congested {
		l.admission.congested.enqueue(o, peers)
	}
}

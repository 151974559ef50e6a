package monitor

import (
	"context"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/query"
)

// replyLog has the latest liveness reply from each address. On a saturated machine a reply
// can take longer than its round, and still shows that the node is not cut off (N9).
type replyLog struct {
	mutex     sync.Mutex
	byAddress map[string]timedReply
}

type timedReply struct {
	*livenessReply
	receivedAt time.Duration
}

// recordReply takes each reply to a liveness query, also after the end of its round.
func (l *Liveness) recordReply(address, body string) {
	reply := query.DecodeReplies[livenessReply](map[string]string{address: body})[address]
	l.replies.mutex.Lock()
	defer l.replies.mutex.Unlock()
	if l.replies.byAddress == nil {
		l.replies.byAddress = map[string]timedReply{}
	}
	l.replies.byAddress[address] = timedReply{reply, l.source.GetElapsed()}
}

func (r *replyLog) discardReplies() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.byAddress = nil
}

// findReply returns nil unless the latest reply from address has arrived since the given time.
func (r *replyLog) findReply(address string, since time.Duration) *livenessReply {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if latest := r.byAddress[address]; latest.receivedAt >= since {
		return latest.livenessReply
	}
	return nil
}

// queryLiveness is query.Send, but also returns the replies to earlier requests that arrive meanwhile.
func (l *Liveness) queryLiveness(ctx context.Context, request query.Request) map[string]*livenessReply {
	startedAt := l.source.GetElapsed()
	replies := query.Send[livenessReply](ctx, l.source.Queries, request)
	for _, address := range request.Addresses {
		if replies[address] == nil {
			replies[address] = l.replies.findReply(address, startedAt)
		}
	}
	return replies
}

// hasRecentReplies reports whether most stable members have answered within baseLivenessInterval, this node included.
func (l *Liveness) hasRecentReplies(current *clustermap.Map) bool {
	self, since, silentCount := l.source.Core.Self(), l.source.GetElapsed()-baseLivenessInterval, 0
	if self == 0 {
		return false
	}
	for member := range current.ListStableMembers() {
		if member.Incarnation != self && !l.replies.findReply(member.Address, since).isFrom(*member) {
			silentCount++
		}
	}
	return isMinority(silentCount, current)
}

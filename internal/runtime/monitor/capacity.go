package monitor

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/query"
)

const (
	// capacityTopic is answered with whether the node could take more clients.
	capacityTopic query.Topic = "capacity"
	// minBacklogDuration is how long a backlog must last. It outlasts the takeovers after a crash.
	minBacklogDuration = time.Second
	// comparedMemberCount is the fewest members of which most are unaffected by any one failure.
	comparedMemberCount = 3
)

// capacityDetector tells a node that has more load than others from a busy cluster.
//
// A node at capacity asks the members that follow it in the map. Each member is thus
// asked by at most three and each of those needs two answers, so two in five always accept.
type capacityDetector struct {
	source *Source
	// backlogFreeAt is the elapsed time at the last tick at which no request waited.
	backlogFreeAt atomic.Int64
	isAtCapacity  atomic.Bool
	// isAmongFew is set while the node is at capacity, and most compared members are not.
	isAmongFew atomic.Bool
}

// CheckBacklog runs on the control loop.
func (r *Readiness) CheckBacklog(now time.Duration) {
	if !r.source.Core.IsBacklogged() {
		r.capacity.backlogFreeAt.Store(int64(now))
	}
}

// answerCapacity denies a backlog of any age, because those of a busy cluster begin at different times.
func (r *Readiness) answerCapacity(string) any {
	return !r.capacity.isAtCapacity.Load() && !r.source.Core.IsBacklogged() && r.GetProbeState(0) == ProbeAccept
}

func (d *capacityDetector) runLoop() {
	for ticks := time.Tick(minBacklogDuration); ; {
		select {
		case <-ticks:
		case <-d.source.Closed:
			return
		}
		backlogAge := d.source.GetElapsed() - time.Duration(d.backlogFreeAt.Load())
		isAtCapacity := d.source.Core.IsBacklogged() && backlogAge >= minBacklogDuration || d.source.Core.IsAtMemoryLimit()
		d.isAtCapacity.Store(isAtCapacity)
		d.isAmongFew.Store(isAtCapacity && d.haveOthersCapacity())
	}
}

func (d *capacityDetector) haveOthersCapacity() bool {
	self, current := d.source.Core.Self(), d.source.Core.Map()
	if current == nil || !current.IsMember(self) {
		return false
	}
	ownIndex := slices.IndexFunc(current.Members, func(member clustermap.Member) bool { return member.Incarnation == self })
	request := query.Request{Topic: capacityTopic}
	for offset := range min(comparedMemberCount, len(current.Members)-1) {
		request.Addresses = append(request.Addresses, current.Members[(ownIndex+1+offset)%len(current.Members)].Address)
	}
	ctx, cancel := context.WithTimeout(context.Background(), minBacklogDuration)
	defer cancel()
	capableCount := 0
	for _, hasCapacity := range query.Send[bool](ctx, d.source.Queries, request) {
		if *hasCapacity {
			capableCount++
		}
	}
	return 2*capableCount > len(request.Addresses)
}

package core

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/commit"
	"github.com/roamkv/roamkv/internal/protocol/feed"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file connects the change feed to the shards and the voter (docs/protocol/feed.md).

// GetFeedReader returns the node's reader of the change feed.
func (c *Core) GetFeedReader() *feed.Reader { return c.feedReader }

// feedHost implements feed.Host.
type feedHost struct{ *Core }

func (h feedHost) CloseTime(timeout time.Duration, done func(feed.Closure, error)) {
	if !h.installed.Load().clusterMap.HasWriteTimes() {
		h.installAnnouncedMap() // A caller may have seen the new format in Map already.
	}
	plane := h.lockShardOfPartition(0)
	defer plane.unlock()
	switch {
	case plane.logs == nil || plane.awaitsRestore():
		done(feed.Closure{}, plane.getWaitError())
	case !plane.view.clusterMap.HasWriteTimes():
		done(feed.Closure{}, feed.ErrUnsupported)
	default:
		plane.logs.feedPoller.CloseTime(min(timeout, clientapi.MaxDuration), done)
	}
}

func (h feedHost) SurveyPartitions(partitions feed.Range, after int64, done func(clustermap.PartitionSet)) {
	plane := h.lockShardOfPartition(0)
	defer plane.unlock()
	if plane.logs == nil {
		done("")
	} else {
		plane.logs.feedPoller.Survey(partitions, after, done)
	}
}

// feedPollHost implements feed.PollHost.
type feedPollHost struct {
	commit.Host
	core *Core
}

func (h feedPollHost) GetTimeline() *presence.Timeline { return h.core.control.layer.GetTimeline() }

// deliverFeedMessage reports whether message belongs to package feed.
func (c *Core) deliverFeedMessage(header wire.Header, message wire.Message) (isFeedMessage bool) {
	from := clustermap.Incarnation(header.From)
	switch message := message.(type) {
	case *feed.CloseRequest:
		reply := &feed.Reply{ID: message.ID}
		c.deliverToEachShard(header, func(plane *ownerPlane) {
			isCurrent := message.ResetEpoch == plane.view.clusterMap.Settings.FeedResetEpoch
			if reply.IsPending = !isCurrent || message.IsFarAhead(c.Now()) || !plane.shard.CloseTime(message.Time) || reply.IsPending; plane.getAssignment().IsLast() {
				flowControl{c, &plane.endpoint}.send(from, wire.DataLane, reply)
			}
		})
	case *feed.SurveyRequest:
		// The first shard installs each map first, so no other has removed data under a later one.
		c.voter.shards[0].runLocked(func(voter *voterPlane) {
			if c.acceptsFrame(voter, header, c.host.Now()) {
				unchanged := voter.layer.ListUnchangedPartitions(message.Partitions.First, message.Partitions.End, message.After)
				voter.send(from, wire.DataLane, &feed.Reply{ID: message.ID, Unchanged: unchanged}, false)
			}
		})
	case *feed.Reply:
		plane := c.lockShardOfPartition(0)
		defer plane.unlock()
		if c.acceptsFrame(plane, header, c.host.Now()) {
			plane.logs.feedPoller.HandleReply(from, message)
		}
	default:
		return false
	}
	return true
}

// describeAtOwner is readFromOwner for a key that has changed (F4).
func (s *pageScan) describeAtOwner(key string, scanned versioned.Header) {
	read, describe := &ownerRead{scan: s, isMatch: true, pendingCount: 1}, new(owner.Describe)
	if read.entry.Key = key; scanned.Time == versioned.UnconfirmedTime {
		describe.Unconfirmed = scanned.Version
	}
	read.submitRequest(describe, func(*owner.Request) bool {
		if read.entry.Copy = describe.Result.Copy; describe.Result.Version == scanned.Version && scanned.Time > 0 {
			read.entry.Copy.Time = scanned.Time
		}
		return true
	})
}

package core

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/events"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file finds the shards of a message (S2).

// route is one message on its way to the shards.
type route struct {
	core *Core
	delivery
}

func (r *route) findIndexOfKey(key string) int { return r.core.findShardOfKey(key).index }

func (r *route) findIndexOfPartition(partition clustermap.PartitionID) int {
	return sharding.FindIndex(partition, len(r.core.shards))
}

func (r *route) findIndexOfID(id uint64) int { return sharding.FindIndex(id, len(r.core.shards)) }

func (r *route) findIndexOfWrite(acknowledgement *replication.Acknowledgement) int {
	if acknowledgement.Written != nil {
		return r.findIndexOfKey(acknowledgement.Written.Key)
	}
	return r.findIndexOfID(acknowledgement.ID.Index)
}

// findIndex returns the shard of a message that has one item, or false for any other.
func (r *route) findIndex() (index int, isSingle bool) {
	switch message := r.message.(type) {
	case *replication.LoadReply:
		return r.findIndexOfKey(message.Key), true
	case *replication.ConfirmReply:
		return r.findIndexOfKey(message.Key), true
	case *replication.Superseded:
		return r.findIndexOfKey(message.Key), true
	case *replication.BaseMissing:
		return r.findIndexOfKey(message.Key), true
	case *replication.ScanReply:
		return r.findIndexOfPartition(message.Partition), true
	case *lookup.Reclaim:
		return r.findIndexOfPartition(message.Partition), true
	case *lookup.Request:
		return r.findIndexOfKey(message.Key), true
	case *lookup.Transfer:
		return r.findIndexOfKey(message.Claim.Key), true
	case *lookup.Handover:
		return r.findIndexOfKey(message.Key), true
	case *lookup.TransferAnswer:
		return r.findIndexOfKey(message.Key), true
	case *lookup.ForwardedBatch:
		return r.findIndexOfKey(message.Claim.Key), true
	case *lookup.Answer:
		return r.findIndexOfKey(message.Key), true
	case interface{ GetRoutingKey() string }:
		return r.findIndexOfKey(message.GetRoutingKey()), true
	case interface{ GetRoutingID() uint64 }:
		return r.findIndexOfID(message.GetRoutingID()), true
	case *ownerlog.TailReply:
		return r.findIndexOfID(message.Page), true
	case *ownerlog.BarrierReply:
		return r.findIndexOfID(message.ID), true
	case *events.Subscription, *events.Batch, *replication.StaleNumber:
		return 0, true
	}
	return 0, false
}

// split gives each shard a message with its own items.
func (r *route) split() {
	findIndexOfClaim := func(claim *lookup.Claim) int { return r.findIndexOfKey(claim.Key) }
	switch message := r.message.(type) {
	case *replication.WriteReply:
		splitItems(r, message.Acknowledgements, r.findIndexOfWrite,
			func(part []replication.Acknowledgement) wire.Message {
				return &replication.WriteReply{Acknowledgements: part}
			})
	case *ownerlog.AppendReply:
		splitItems(r, message.Positions, func(position *uint64) int { return r.findIndexOfID(*position) },
			func(part []uint64) wire.Message {
				return &ownerlog.AppendReply{Log: message.Log, Positions: part, SyncedStart: message.SyncedStart}
			})
	case *lookup.Report:
		splitItems(r, message.Pages, func(page *lookup.ReportPage) int { return r.findIndexOfPartition(page.ID.Partition) },
			func(part []lookup.ReportPage) wire.Message { return &lookup.Report{Pages: part} })
	case *lookup.ReportAck:
		splitItems(r, message.Pages, func(page *lookup.PageID) int { return r.findIndexOfPartition(page.Partition) },
			func(part []lookup.PageID) wire.Message { return &lookup.ReportAck{Pages: part} })
	case *lookup.Audit:
		splitItems(r, message.Claims, findIndexOfClaim, func(part []lookup.Claim) wire.Message { return &lookup.Audit{Claims: part} })
	case *lookup.Disown:
		splitItems(r, message.Claims, findIndexOfClaim, func(part []lookup.Claim) wire.Message { return &lookup.Disown{Claims: part} })
	default:
		panic(fmt.Sprintf("core: a message of type %T has no route to a shard", message))
	}
}

// splitItems posts one message, the result of build, to each shard that has any of items. Their order stays.
func splitItems[T any](r *route, items []T, findIndex func(*T) int, build func(part []T) wire.Message) {
	var buffer [512]uint8
	var counts, ends [sharding.MaxCount]int
	indexes := buffer[:0]
	for position := range items {
		indexes = append(indexes, uint8(findIndex(&items[position])))
		counts[indexes[position]]++
	}
	if len(items) > 0 && counts[indexes[0]] == len(items) {
		r.core.shards[indexes[0]].post(r.delivery, len(items))
		return
	}
	for index := 1; index < len(r.core.shards); index++ {
		ends[index] = ends[index-1] + counts[index-1]
	}
	sorted := make([]T, len(items))
	for position, index := range indexes {
		sorted[ends[index]] = items[position]
		ends[index]++
	}
	for index, plane := range r.core.shards {
		if count, end := counts[index], ends[index]; count > 0 {
			plane.post(delivery{header: r.header, message: build(sorted[end-count : end : end]), byteCount: r.byteCount * count / len(items)}, count)
		}
	}
}

// deliverToShards passes a message to the shards that it concerns.
func (c *Core) deliverToShards(received delivery) {
	if c.partitionCount.Load() == 0 {
		c.counters.rejectedFrames.Add(1)
		return
	}
	if c.deliverFeedMessage(received.header, received.message) {
		return
	}
	switch message := received.message.(type) {
	case *ownerlog.TailReport:
		c.deliverToEachShard(received.header, func(plane *ownerPlane) { plane.handleTailReport(message) })
		return
	case *ownerlog.BarrierRequest:
		answer := ownerlog.NewBarrierAnswer(*message)
		c.deliverToEachShard(received.header, func(plane *ownerPlane) { plane.answerBarrier(answer) })
		return
	}
	r := route{c, received}
	if index, isSingle := r.findIndex(); isSingle {
		c.shards[index].post(received, 1)
	} else {
		r.split()
	}
}

// deliverToEachShard stops at a shard that rejects header, so that the last one can answer for all.
func (c *Core) deliverToEachShard(header wire.Header, handle func(*ownerPlane)) {
	c.holdsForAllShards(func(plane *ownerPlane) bool {
		if !c.acceptsFrame(plane, header, plane.Now()) {
			return false
		}
		plane.sender = clustermap.Incarnation(header.From)
		handle(plane)
		plane.sender = 0
		return true
	})
}

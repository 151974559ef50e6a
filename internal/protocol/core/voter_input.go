package core

import (
	"errors"
	"fmt"
	"sync"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file takes frames to the voter's shards.

// maxVoterBatch requests share one lock and one reading of the clock, and their cache misses overlap.
const maxVoterBatch = 32

// findVoterShard returns the first shard, which refuses every message, until the node has joined.
func (c *Core) findVoterShard(message wire.Message) *voterPlane {
	shards, partitionCount := c.voter.shards, int(c.partitionCount.Load())
	if len(shards) == 1 || partitionCount == 0 {
		return shards[0]
	}
	return shards[sharding.FindIndex(replication.FindPartition(message, partitionCount), len(shards))]
}

// GetVoterQueueIndex returns the shard of a frame for which IsVoterInput is true, or false
// if the frame names no key, and so must stay behind the frames of all shards.
func (c *Core) GetVoterQueueIndex(frame []byte) (index int, hasKey bool) {
	key, hasKey := replication.PeekKey(frame)
	if partitionCount := int(c.partitionCount.Load()); hasKey && partitionCount != 0 {
		index = sharding.FindIndex(clustermap.HashKey(key, partitionCount), len(c.voter.shards))
	}
	return index, hasKey
}

// ReceivedFrame has the arguments of Receive.
type ReceivedFrame struct {
	FromAddress string
	Frame       []byte
}

// voterBatch collects consecutive writes and loads for one shard.
type voterBatch struct {
	voter    *voterPlane
	count    int
	headers  [maxVoterBatch]wire.Header
	messages [maxVoterBatch]wire.Message
	keys     [maxVoterBatch]string
	// writes and loads are reused, since a Voter retains none.
	writes [maxVoterBatch]replication.WriteRequest
	loads  [maxVoterBatch]replication.LoadRequest
}

var voterBatches = sync.Pool{New: func() any { return new(voterBatch) }}

// ReceiveVoterFrames is Receive for each of frames, and is fastest if they are writes and loads for one shard.
func (c *Core) ReceiveVoterFrames(frames []ReceivedFrame) (err error) {
	batch := voterBatches.Get().(*voterBatch)
	defer voterBatches.Put(batch)
	installed := c.installed.Load()
	for _, received := range frames {
		header, message, key := batch.decodeRequest(received.Frame, installed)
		if message == nil {
			c.deliverVoterBatch(batch)
			if frameErr := c.Receive(received.FromAddress, received.Frame); frameErr != nil {
				err = errors.Join(err, fmt.Errorf("from %s: %w", received.FromAddress, frameErr))
			}
			continue
		}
		c.monitor.RecordSender(received.FromAddress)
		voter := c.findVoterShard(message)
		if batch.count > 0 && voter != batch.voter {
			c.deliverVoterBatch(batch)
			header, message, key = batch.decodeRequest(received.Frame, installed)
		}
		batch.voter, batch.headers[batch.count], batch.messages[batch.count], batch.keys[batch.count] = voter, header, message, key
		if batch.count++; batch.count == maxVoterBatch {
			c.deliverVoterBatch(batch)
		}
	}
	c.deliverVoterBatch(batch)
	return err
}

// decodeRequest returns no message unless frame is a valid write or load that needs no newer map than installed (M1).
func (b *voterBatch) decodeRequest(frame []byte, installed *view) (_ wire.Header, _ wire.Message, key string) {
	header, body, err := wire.SplitFrame(frame)
	if err != nil || installed.self == 0 || header.Epoch > installed.getEpoch() || header.Version != installed.clusterMap.GetFormatVersion() {
		return header, nil, ""
	}
	switch header.Kind {
	case replication.KindWriteRequest:
		write := &b.writes[b.count]
		if *write = (replication.WriteRequest{}); header.DecodeAliased(body, write) == nil {
			return header, write, write.Key
		}
	case replication.KindLoadRequest:
		load := &b.loads[b.count]
		if *load = (replication.LoadRequest{}); header.Decode(body, load) == nil {
			return header, load, load.Key
		}
	}
	return header, nil, ""
}

func (c *Core) deliverVoterBatch(batch *voterBatch) {
	if batch.count == 0 {
		return
	}
	voter := batch.voter
	voter.lock()
	defer voter.unlock()
	if voter.layer != nil && batch.count > 1 {
		voter.layer.Prefetch(batch.keys[:batch.count])
	}
	var accepted *wire.Header
	for index := range batch.count {
		header := &batch.headers[index]
		if accepted != nil && *accepted == *header || c.acceptsFrame(voter, *header, c.host.Now()) {
			accepted = header
			voter.handleMessage(clustermap.Incarnation(header.From), batch.messages[index])
		}
	}
	clear(batch.messages[:batch.count])
	clear(batch.writes[:batch.count])
	batch.count = 0
}

package replication

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/support/prefetch"
)

// This file overlaps the cache misses of several replies. It changes nothing, and takes at most clientapi.MaxPrefetchKeys.

// prefetchedValueBytes covers a typical record.
const prefetchedValueBytes = 1536

// PrefetchLoads precedes Receive for each of messages, and ignores all but the replies to loads.
func (c *Client) PrefetchLoads(messages []wire.Message) {
	keys := c.prefetchedKeys[:0]
	for _, message := range messages {
		if reply, isLoad := message.(*LoadReply); isLoad {
			prefetch.String(reply.Copy.Value, prefetchedValueBytes)
			prefetch.Object(c.writesAndLoads[reply.Key])
			keys = append(keys, reply.Key)
		}
	}
	c.prefetchResults(keys)
}

func (c *Client) prefetchAcknowledgements(acknowledgements []Acknowledgement) {
	var writes [clientapi.MaxPrefetchKeys]*request
	for index := range acknowledgements {
		writes[index] = c.writesAndLoads[acknowledgements[index].Key]
		prefetch.Object(writes[index])
	}
	keys := c.prefetchedKeys[:0]
	for _, write := range writes[:len(acknowledgements)] {
		if write != nil && write.replied.voters.count()+1 >= c.getConfiguration(write).CountRequiredVoters() {
			keys = append(keys, write.key)
		}
	}
	c.prefetchResults(keys)
}

func (c *Client) prefetchResults(keys []string) {
	if len(keys) > 1 && c.PrefetchResults != nil {
		c.PrefetchResults(keys)
	}
}

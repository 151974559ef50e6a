package core

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// prefetchDeliveries precedes the handling of up to clientapi.MaxPrefetchKeys deliveries.
func (p *ownerPlane) prefetchDeliveries(deliveries []delivery) {
	if p.shard == nil || len(deliveries) < 2 {
		return
	}
	var buffer [clientapi.MaxPrefetchKeys]wire.Message
	for index := range deliveries {
		buffer[index] = deliveries[index].message
	}
	p.shard.PrefetchMessages(buffer[:len(deliveries)])
	p.client.PrefetchLoads(buffer[:len(deliveries)])
}

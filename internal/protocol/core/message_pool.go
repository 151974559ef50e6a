package core

import (
	"sync"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file recycles the decoded messages of a takeover or a write. Such a message has one shard, of the owner or the voter, and
// belongs to its delivery until that shard has handled it. Its handler may keep the contents of its fields, but not its address.

type messagePool[T any] struct{ pool sync.Pool }

func (p *messagePool[T]) take() *T {
	if recycled, found := p.pool.Get().(*T); found {
		return recycled
	}
	return new(T)
}

func (p *messagePool[T]) put(message *T) {
	var zero T
	*message = zero
	p.pool.Put(message)
}

var (
	lookupRequests messagePool[lookup.Request]
	lookupAnswers  messagePool[lookup.Answer]
	loadReplies    messagePool[replication.LoadReply]
	writeRequests  messagePool[replication.WriteRequest]
)

// takeMessage is newMessage, except that its result may have been recycled.
func takeMessage(kind wire.Kind) wire.Message {
	switch kind {
	case lookup.KindRequest:
		return lookupRequests.take()
	case lookup.KindAnswer:
		return lookupAnswers.take()
	case replication.KindLoadReply:
		return loadReplies.take()
	case replication.KindWriteRequest:
		return writeRequests.take()
	}
	return newMessage(kind)
}

// recycleMessage ignores a message of any other kind, and nil.
func recycleMessage(message wire.Message) {
	switch message := message.(type) {
	case *lookup.Request:
		lookupRequests.put(message)
	case *lookup.Answer:
		lookupAnswers.put(message)
	case *replication.LoadReply:
		loadReplies.put(message)
	case *replication.WriteRequest:
		writeRequests.put(message)
	}
}

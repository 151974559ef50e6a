package owner

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/support/prefetch"
)

// The state of a request has left the cache by the time of each reply. This file follows its chain of pointers for
// several keys at a time, so that their cache misses overlap. It changes nothing, and takes at most clientapi.MaxPrefetchKeys.

// prefetchedValueBytes covers a typical record. The processor follows a longer one by itself.
const prefetchedValueBytes = 1536

// PrefetchMessages precedes Receive for each of messages.
func (shard *Shard) PrefetchMessages(messages []wire.Message) {
	var homeBuffer, ownedBuffer [clientapi.MaxPrefetchKeys]string
	var originBuffer [clientapi.MaxPrefetchKeys]*origin
	homeKeys, ownedKeys, origins := homeBuffer[:0], ownedBuffer[:0], originBuffer[:0]
	addOrigin := func(key string) {
		if o := shard.origins.byKey[key]; o != nil {
			prefetch.Object(o)
			origins, ownedKeys = append(origins, o), append(ownedKeys, key)
		}
	}
	for _, message := range messages {
		switch message := message.(type) {
		case *lookup.Request:
			homeKeys = append(homeKeys, message.Key)
		case *lookup.Transfer:
			ownedKeys = append(ownedKeys, message.Claim.Key)
		case *lookup.ForwardedBatch:
			ownedKeys = append(ownedKeys, message.Claim.Key)
		case *lookup.Answer:
			addOrigin(message.Key)
		case *lookup.Handover:
			prefetch.String(message.Copy.Value, prefetchedValueBytes)
			addOrigin(message.Key)
		}
	}
	shard.home.Prefetch(homeKeys)
	var entryBuffer [clientapi.MaxPrefetchKeys]*entry
	for _, e := range shard.prefetchEntries(entryBuffer[:0], ownedKeys) {
		prefetch.String(e.key, prefetchedValueBytes)
		prefetch.String(e.metadata, prefetchedValueBytes)
		prefetch.String(string(e.readable.get()), prefetchedValueBytes)
		prefetch.Object(e.handle)
	}
	var taskBuffer [clientapi.MaxPrefetchKeys]*task
	tasks := taskBuffer[:0]
	for _, o := range origins {
		if o.acquirer != nil {
			tasks = append(tasks, o.acquirer)
		}
	}
	prefetchTasks(tasks)
}

// PrefetchPipelines precedes OnLoaded or OnCommitted for each of keys.
func (shard *Shard) PrefetchPipelines(keys []string) {
	var entryBuffer [clientapi.MaxPrefetchKeys]*entry
	entries := shard.prefetchEntries(entryBuffer[:0], keys)
	for _, e := range entries {
		prefetch.Object(e.pipeline)
	}
	for _, e := range entries {
		if p := e.pipeline; p != nil && len(p.committing) > 0 {
			prefetch.Object(&p.committing[len(p.committing)-1])
		}
	}
	var taskBuffer [clientapi.MaxPrefetchKeys]*task
	tasks := taskBuffer[:0]
	for _, e := range entries {
		switch p := e.pipeline; {
		case p == nil:
		case p.acquirer != nil:
			tasks = append(tasks, p.acquirer)
		case len(p.committing) > 0 && p.committing[len(p.committing)-1].task != nil:
			tasks = append(tasks, p.committing[len(p.committing)-1].task)
		}
	}
	prefetchTasks(tasks)
}

// prefetchEntries appends the entries that keys probably have.
func (shard *Shard) prefetchEntries(entries []*entry, keys []string) []*entry {
	var shards [clientapi.MaxPrefetchKeys]*Shard
	for index := range keys {
		shards[index] = shard
	}
	entries = guessEntries(entries, shards[:], keys)
	for _, e := range entries {
		prefetch.Object(e)
	}
	return entries
}

// prefetchTasks takes tasks that have left the intake, so that their requests are safe to read (B14).
func prefetchTasks(tasks []*task) {
	for _, t := range tasks {
		prefetch.Object(t)
	}
	for _, t := range tasks {
		prefetch.Object(t.request)
	}
	for _, t := range tasks {
		if !t.isDone() {
			prefetch.Object(t.request.AsAcquire())
		}
	}
	for _, t := range tasks {
		if !t.isDone() && t.isAcquire {
			acquire := t.request.AsAcquire()
			prefetch.Object(acquire.HandleBuffer)
			prefetch.Object(acquire.Trace)
			prefetch.Slice(acquire.Operations[:min(len(acquire.Operations), 2)])
			prefetch.Slice(acquire.Results[:min(len(acquire.Results), 2)])
		}
	}
}

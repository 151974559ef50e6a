package core

// This file starts the waiting writes of a busy shard behind its messages (B23). If each acknowledgement
// started the next write, the queue would hold a whole window of them, in front of every peer's request.

// Each pass through the queue starts minWritesPerPass, and one more for each itemsPerWrite that it has
// handled. A write causes fewer items than that, so the queue shrinks while other messages are few.
const minWritesPerPass, itemsPerWrite = 32, 8

// deferredWrites is the state of the one delivery that starts them.
type deferredWrites struct {
	isPosted bool
	// itemCount counts the items of the messages that have been handled since it was posted.
	itemCount int
}

// postDeferredWrites precedes each unlock of a shard that has an incarnation.
func (p *ownerPlane) postDeferredWrites() {
	if !p.deferredWrites.isPosted && p.shard.DeferredWrites.IsDue() {
		p.deferredWrites = deferredWrites{isPosted: true}
		p.enqueue(delivery{run: (*ownerPlane).startDeferredWrites})
	}
}

func (p *ownerPlane) startDeferredWrites() {
	if p.deferredWrites.isPosted = false; p.shard != nil {
		p.shard.DeferredWrites.StartWrites(minWritesPerPass + p.deferredWrites.itemCount/itemsPerWrite)
		p.publishBacklog()
	}
}

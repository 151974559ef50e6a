package node

import (
	"math/rand/v2"
	"sync/atomic"
)

const (
	maxSharedContexts = 4
	copiesPerContext  = 64
	// One in sampleInterval channels without copies is sampled.
	sampleInterval = 256
)

// sharedContexts has copies of the Done channels that many reads watch at once, such as that of a
// server's context. A select locks each of its channels twice, so one channel would serialize all callers.
type sharedContexts struct {
	slots [maxSharedContexts]atomic.Pointer[doneCopies]
	// lastSample is a channel. One that is sampled twice in a row is shared.
	lastSample atomic.Value
}

// doneCopies are closed right after original.
type doneCopies struct {
	original <-chan struct{}
	copies   [copiesPerContext]chan struct{}
}

// chooseOrAdd is choose, and makes copies of a channel that it sees often.
func (s *sharedContexts) chooseOrAdd(original, closed <-chan struct{}) <-chan struct{} {
	chosen := s.choose(original)
	if chosen == original && rand.IntN(sampleInterval) == 0 && s.lastSample.Swap(original) == original {
		s.add(original, closed)
	}
	return chosen
}

// choose returns original, or a channel that is closed when that is.
func (s *sharedContexts) choose(original <-chan struct{}) <-chan struct{} {
	for index := range s.slots {
		if shared := s.slots[index].Load(); shared != nil && shared.original == original {
			return shared.copies[rand.IntN(copiesPerContext)]
		}
	}
	return original
}

// add makes copies of original, unless that is nil or has them, or all slots are in use. Once
// closed is, they no longer follow original, because the node then ends every call by itself.
func (s *sharedContexts) add(original, closed <-chan struct{}) {
	if original == nil || s.choose(original) != original {
		return
	}
	for index := range s.slots {
		if slot := &s.slots[index]; slot.Load() == nil {
			shared := &doneCopies{original: original}
			for index := range shared.copies {
				shared.copies[index] = make(chan struct{})
			}
			if slot.CompareAndSwap(nil, shared) {
				go shared.followOriginal(slot, closed)
			}
			return
		}
	}
}

func (d *doneCopies) followOriginal(slot *atomic.Pointer[doneCopies], closed <-chan struct{}) {
	defer slot.Store(nil)
	select {
	case <-d.original:
		for _, done := range d.copies {
			close(done)
		}
	case <-closed:
	}
}

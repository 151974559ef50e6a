package node

import (
	"math/rand/v2"
	"sync/atomic"
)

const (
	maxSharedContexts = 4
	copiesPerContext  = 64
)

// sharedContexts has copies of the Done channels that many callers watch at once, such as that of a
// server's context. A select locks each of its channels twice, so one channel would serialize all callers.
type sharedContexts struct {
	slots [maxSharedContexts]atomic.Pointer[doneCopies]
}

// doneCopies are closed right after original.
type doneCopies struct {
	original <-chan struct{}
	copies   [copiesPerContext]chan struct{}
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

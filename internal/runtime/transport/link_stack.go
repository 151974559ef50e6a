package transport

import "sync/atomic"

// linkStack is a lock-free stack of links that have frames to write. A link is
// on at most one stack.
type linkStack struct{ top atomic.Pointer[link] }

func (s *linkStack) isEmpty() bool { return s.top.Load() == nil }

// push requires the mutex of l.
func (s *linkStack) push(l *link) {
	l.isDirty = true
	for {
		l.nextDirty = s.top.Load()
		if s.top.CompareAndSwap(l.nextDirty, l) {
			return
		}
	}
}

// flush empties the stack and writes its links.
func (s *linkStack) flush() {
	if s.isEmpty() {
		return
	}
	for next := s.top.Swap(nil); next != nil; {
		l := next
		l.mutex.Lock()
		next = l.nextDirty
		l.isDirty, l.nextDirty = false, nil
		l.flushAndUnlock()
	}
}

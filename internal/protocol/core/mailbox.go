package core

import (
	"slices"
	"sync"
)

// mailbox passes items to a layer whose mutex the sender must not take.
type mailbox[T any] struct {
	mutex sync.Mutex
	items []T
	limit int
}

// put appends item, or drops it and returns false if the mailbox is full.
func (m *mailbox[T]) put(item T) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	hasCapacity := len(m.items) < m.limit
	if hasCapacity {
		m.items = append(m.items, item)
	}
	return hasCapacity
}

// takeMatching removes and returns the first count items that match. matches must take no lock.
func (m *mailbox[T]) takeMatching(count int, matches func(T) bool) (taken []T) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.items = slices.DeleteFunc(m.items, func(item T) bool {
		isTaken := len(taken) < count && matches(item)
		if isTaken {
			taken = append(taken, item)
		}
		return isTaken
	})
	return taken
}

// takeAll empties the mailbox and returns its items in order.
func (m *mailbox[T]) takeAll() (items []T) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	items, m.items = m.items, nil
	return items
}

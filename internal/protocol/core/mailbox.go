package core

import "sync"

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

// setLimit changes how many items the mailbox accepts. It drops none.
func (m *mailbox[T]) setLimit(limit int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.limit = limit
}

// takeAll empties the mailbox and returns its items in order.
func (m *mailbox[T]) takeAll() (items []T) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	items, m.items = m.items, nil
	return items
}

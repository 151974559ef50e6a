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

// takeFirst removes and returns up to count items.
func (m *mailbox[T]) takeFirst(count int) []T {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	count = min(count, len(m.items))
	items := m.items[:count:count]
	if m.items = m.items[count:]; len(m.items) == 0 {
		m.items = nil
	}
	return items
}

// takeAll empties the mailbox and returns its items in order.
func (m *mailbox[T]) takeAll() []T { return m.takeFirst(m.limit) }

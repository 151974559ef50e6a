package core

import "sync"

// mailbox passes items to a layer whose mutex the sender must not take.
type mailbox[T any] struct {
	mutex sync.Mutex
	items []T
	limit int
}

// put appends item, or drops it if the mailbox is full.
func (m *mailbox[T]) put(item T) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.items) < m.limit {
		m.items = append(m.items, item)
	}
}

// takeAll empties the mailbox and returns its items in order.
func (m *mailbox[T]) takeAll() []T {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	items := m.items
	m.items = nil
	return items
}

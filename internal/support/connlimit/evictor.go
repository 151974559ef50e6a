package connlimit

import (
	"container/list"
	"io"
	"sync"
)

// Evictor limits connections by closing the one that has been inactive longest.
// Refusing the newest instead would let idle connections lock everybody out.
// It is safe for concurrent use.
type Evictor struct {
	getLimit func() int

	mutex    sync.Mutex
	byAge    list.List
	elements map[io.Closer]*list.Element
}

// NewEvictor returns an Evictor that keeps at most getLimit() connections.
func NewEvictor(getLimit func() int) *Evictor {
	return &Evictor{getLimit: getLimit, elements: map[io.Closer]*list.Element{}}
}

// MarkActive adds the connection, or makes it the last to be closed. Its Close
// must not block.
func (e *Evictor) MarkActive(connection io.Closer) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.removeLocked(connection)
	for limit := max(e.getLimit(), 1); e.byAge.Len() >= limit; {
		oldest := e.byAge.Front().Value.(io.Closer)
		e.removeLocked(oldest)
		_ = oldest.Close() // fails only if it is already closed
	}
	e.elements[connection] = e.byAge.PushBack(connection)
}

// Remove stops counting the connection, and leaves it open.
func (e *Evictor) Remove(connection io.Closer) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.removeLocked(connection)
}

func (e *Evictor) removeLocked(connection io.Closer) {
	if element := e.elements[connection]; element != nil {
		e.byAge.Remove(element)
		delete(e.elements, connection)
	}
}

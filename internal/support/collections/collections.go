// Package collections has containers whose order is reproducible.
package collections

// SetIndex is embedded in the elements of an IndexedSet.
type SetIndex struct {
	// Index is the position in the set, which only the set changes.
	Index int32
}

func (s *SetIndex) getIndex() *int32 { return &s.Index }

// IndexedSet is a set with constant-time removal. Unlike a Go map it has a
// reproducible order, which the simulator needs.
type IndexedSet[T interface{ getIndex() *int32 }] []T

// Add appends element, which must be in no set.
func (s *IndexedSet[T]) Add(element T) {
	*element.getIndex() = int32(len(*s))
	*s = append(*s, element)
}

// Contains reports whether element is in the set.
func (s *IndexedSet[T]) Contains(element T) bool {
	index := element.getIndex()
	return int(*index) < len(*s) && (*s)[*index].getIndex() == index
}

// Remove moves the last element to the index of the removed one.
func (s *IndexedSet[T]) Remove(element T) {
	index, last := *element.getIndex(), len(*s)-1
	(*s)[index] = (*s)[last]
	*(*s)[index].getIndex() = index
	clear((*s)[last:])
	*s = (*s)[:last]
}

// VisitAll calls visit at least once for each element that is in the set
// throughout. visit may add and remove elements.
func (s *IndexedSet[T]) VisitAll(visit func(T)) {
	for index := len(*s) - 1; index >= 0; index = min(index, len(*s)) - 1 {
		visit((*s)[index])
	}
}

// TakeFirst removes the first element of queue, which must not be empty, and returns it.
func TakeFirst[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	if len(*queue) == 1 {
		*queue = (*queue)[:0] // A queue that is usually empty would otherwise allocate for each element.
	} else {
		*queue = (*queue)[1:]
	}
	return first
}

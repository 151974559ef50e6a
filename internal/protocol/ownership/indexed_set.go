package ownership

// setIndex is embedded in the elements of an indexedSet.
type setIndex struct{ index int32 }

func (s *setIndex) getIndex() *int32 { return &s.index }

// indexedSet is a set with constant-time removal. Unlike a Go map it has a
// reproducible order, which the simulator needs.
type indexedSet[T interface{ getIndex() *int32 }] []T

func (s *indexedSet[T]) add(element T) {
	*element.getIndex() = int32(len(*s))
	*s = append(*s, element)
}

// remove moves the last element to the index of the removed one.
func (s *indexedSet[T]) remove(element T) {
	index, last := *element.getIndex(), len(*s)-1
	(*s)[index] = (*s)[last]
	*(*s)[index].getIndex() = index
	clear((*s)[last:])
	*s = (*s)[:last]
}

// visitAll calls visit at least once for each element that is in the set
// throughout. visit may add and remove elements.
func (s *indexedSet[T]) visitAll(visit func(T)) {
	for index := len(*s) - 1; index >= 0; index = min(index, len(*s)) - 1 {
		visit((*s)[index])
	}
}

// takeFirst removes the first element of queue, which must not be empty, and returns it.
func takeFirst[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}

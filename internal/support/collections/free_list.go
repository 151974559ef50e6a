package collections

// maxFreeCount limits the memory that a burst leaves in a FreeList.
const maxFreeCount = 1024

// FreeList recycles objects for a single goroutine, at less cost than a sync.Pool. The zero value is empty.
type FreeList[T any] []*T

// Take returns a zero object.
func (l *FreeList[T]) Take() *T {
	last := len(*l) - 1
	if last < 0 {
		return new(T)
	}
	recycled := (*l)[last]
	(*l)[last], *l = nil, (*l)[:last]
	return recycled
}

// Put zeroes unused, to which no other pointer may remain.
func (l *FreeList[T]) Put(unused *T) {
	if len(*l) < maxFreeCount {
		var zero T
		*unused, *l = zero, append(*l, unused)
	}
}

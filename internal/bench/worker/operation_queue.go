package worker

const operationsPerChunk = 256

// operationQueue keeps operations in order of arrival. A slice of a million would be copied
// as it grows, which took a sixth of an overloaded worker's allocations. The zero value is empty.
type operationQueue struct {
	chunks [][]operation
	count  int
}

func (q *operationQueue) push(op *operation) {
	last := len(q.chunks) - 1
	if last < 0 || len(q.chunks[last]) == cap(q.chunks[last]) {
		q.chunks, last = append(q.chunks, make([]operation, 0, operationsPerChunk)), last+1
	}
	q.chunks[last] = append(q.chunks[last], *op)
	q.count++
}

// pop moves the oldest operation to op. The queue must not be empty.
func (q *operationQueue) pop(op *operation) {
	first := q.chunks[0]
	if *op, q.chunks[0] = first[0], first[1:]; cap(first) == 1 {
		q.chunks[0], q.chunks = nil, q.chunks[1:]
	}
	q.count--
}

package core

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// waitingRequests holds the requests that wait for the node to become a member
// (H7), or for the end of a restore. The zero value is empty.
type waitingRequests struct {
	byRequest  map[*owner.Request]*waitingRequest
	byDeadline deadlineHeap
	lastSerial uint64
}

type waitingRequest struct {
	request   *owner.Request
	deadline  time.Duration
	serial    uint64
	heapIndex int
}

func (w *waitingRequests) len() int { return len(w.byDeadline) }

func (w *waitingRequests) add(request *owner.Request, deadline time.Duration) {
	if w.byRequest == nil {
		w.byRequest = map[*owner.Request]*waitingRequest{}
	}
	w.lastSerial++
	added := &waitingRequest{request: request, deadline: deadline, serial: w.lastSerial}
	w.byRequest[request] = added
	heap.Push(&w.byDeadline, added)
}

// remove reports whether request was waiting.
func (w *waitingRequests) remove(request *owner.Request) bool {
	removed := w.byRequest[request]
	if removed != nil {
		delete(w.byRequest, request)
		heap.Remove(&w.byDeadline, removed.heapIndex)
	}
	return removed != nil
}

// takeExpired removes and returns a request whose deadline has passed, or returns nil.
func (w *waitingRequests) takeExpired(now time.Duration) *owner.Request {
	if w.len() == 0 || now < w.byDeadline[0].deadline {
		return nil
	}
	request := w.byDeadline[0].request
	w.remove(request)
	return request
}

// takeAll removes all requests, and returns them in order of arrival.
func (w *waitingRequests) takeAll() []*waitingRequest {
	all := w.byDeadline
	*w = waitingRequests{}
	slices.SortFunc(all, func(a, b *waitingRequest) int { return cmp.Compare(a.serial, b.serial) })
	return all
}

// deadlineHeap implements heap.Interface.
type deadlineHeap []*waitingRequest

func (h *deadlineHeap) Len() int { return len(*h) }

func (h *deadlineHeap) Less(a, b int) bool { return (*h)[a].deadline < (*h)[b].deadline }

func (h *deadlineHeap) Swap(a, b int) {
	(*h)[a], (*h)[b] = (*h)[b], (*h)[a]
	(*h)[a].heapIndex, (*h)[b].heapIndex = a, b
}

func (h *deadlineHeap) Push(element any) {
	added := element.(*waitingRequest)
	added.heapIndex, *h = len(*h), append(*h, added)
}

func (h *deadlineHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return removed
}

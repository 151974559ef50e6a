package owner

import (
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

var errTimeAhead = fmt.Errorf("%w: absolute expiry times are refused while cluster time is far ahead of the wall clocks", clientapi.ErrUnavailable)

// addMilliseconds returns the cluster time, in Unix milliseconds, that is duration
// from now. Only jobs and writes may call it, because they wait for cluster time (T3).
func (n *shardState) addMilliseconds(duration time.Duration) int64 {
	if !n.now.IsSynchronized() {
		panic("owner: a deadline was computed without cluster time")
	}
	return n.now.UnixMilli() + duration.Milliseconds()
}

// hasPrematureExpiry reports whether operations set an absolute expiry that would
// pass long before the client's clock reaches it (T7).
func (r *stepRunner) hasPrematureExpiry(operations []record.Operation) bool {
	for index := 0; r.now.IsAhead && index < len(operations); index++ {
		if operation := &operations[index]; !operation.IsReadOnly() && operation.Flags&record.AbsoluteTime != 0 {
			return true
		}
	}
	return false
}

// convertToClusterTime returns Unix milliseconds.
func (n *shardState) convertToClusterTime(monotonic time.Duration) int64 {
	return (n.now.Cluster + monotonic - n.now.Monotonic).Milliseconds()
}

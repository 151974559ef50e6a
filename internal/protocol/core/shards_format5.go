package core

import (
	"sync"
	"sync/atomic"
)

// format5Lock lets one shard run at a time while a member may be of the previous release,
// which drops a lookup that any later one of this node has overtaken (S3).
type format5Lock struct {
	isEnabled atomic.Bool
	// mutex precedes those of the shards.
	mutex sync.Mutex
}

// lock reports whether it has acquired the mutex.
func (l *format5Lock) lock() bool {
	isEnabled := l.isEnabled.Load()
	if isEnabled {
		l.mutex.Lock()
	}
	return isEnabled
}

package conn

import (
	"context"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// Store is the part of a [node.Node] that a connection needs.
type Store interface {
	Submit(request *node.Request)
	Cancel(request *node.Request)
	Detach(key string, token uint64) (hadHandle bool)
	DiscardHandle(key string, token uint64)
	Flush()
	GetTimeout() time.Duration
	ReadMonotonicTime() time.Duration
	FindAppliedChanges(ctx context.Context, failed *node.Request, cause error) ([]record.Result, error)
	Map() *clustermap.Map
	PublishClientAddress(listenAddress string)
	GetClusterTime() (now time.Time, isSynchronized bool)
	WaitForClusterTime(ctx context.Context) (time.Time, error)
}

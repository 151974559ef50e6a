package resp

import (
	"context"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// Store is the part of a [node.Node] that the Redis protocol needs.
type Store interface {
	recordStore
	eventSource
	clusterMember
}

type recordStore interface {
	ReadLocal(key string) (record.Record, bool)
	ReadFenced(key string, token uint64) (record.Record, bool)
	Prefetch(keys []string)
	Submit(request *node.Request)
	Cancel(request *node.Request)
	Detach(key string, token uint64) (hadHandle bool)
	DiscardHandle(key string, token uint64)
	Flush()
	GetTimeout() time.Duration
	ReadMonotonicTime() time.Duration
	FindAppliedChanges(ctx context.Context, failed *node.Request, cause error) ([]record.Result, error)
	BeginScan(ctx context.Context) (err error)
	Scan(ctx context.Context, partition clustermap.PartitionID, afterKey string, options node.ScanOptions) (node.ScanPage, error)
	Count(ctx context.Context) (int, error)
}

type eventSource interface {
	ReceiveEvents(ctx context.Context, subscriber *node.EventSubscriber, maxCount int) ([]clientapi.Event, error)
	StartAcknowledgement(key string, id clientapi.EventID) error
	GetDepartureCursor() node.DepartureCursor
	WaitForDepartures(ctx context.Context, cursor node.DepartureCursor) (clustermap.ExpulsionPage, error)
}

type clusterMember interface {
	Name() string
	Self() clustermap.Incarnation
	Map() *clustermap.Map
	GetEpoch() uint64
	ResolveLocation(location clientapi.Location) node.Location
	PublishClientAddress(listenAddress string)
	ListClientEndpoints(ctx context.Context) ([]node.ClientEndpoint, error)
	WaitForClusterTime(ctx context.Context) (time.Time, error)
	WaitForContact(ctx context.Context) error
	WaitForIsolation(ctx context.Context, isIsolated bool) bool
	CheckIsolation() error
}

package command

import (
	"context"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// Store is the part of a [node.Node] that the Redis protocol needs.
type Store interface {
	conn.Store
	recordStore
	eventSource
	clusterMember
}

type recordStore interface {
	ReadLocal(key string) (record.Record, bool)
	ReadFenced(key string, token uint64) (record.Record, bool)
	TakeReadTicket() node.ReadTicket
	ReadConfirmed(key string, token uint64, ticket node.ReadTicket) (record.Record, bool)
	JoinReadRound(key string, token uint64, ticket node.ReadTicket, otherKeys []string) node.ReadRound
	Prefetch(keys []string)
	BeginScan(ctx context.Context) (err error)
	Scan(ctx context.Context, partition clustermap.PartitionID, afterKey string, options node.ScanOptions) (node.ScanPage, error)
	ReadChanges(ctx context.Context, query node.ChangeQuery) (node.ChangePage, error)
	CountKeys(ctx context.Context, scope clientapi.KeyScope) (int, error)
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
	GetEpoch() uint64
	IsDraining() bool
	ResolveLocation(location clientapi.Location) node.Location
	ListClientEndpoints(ctx context.Context) ([]node.ClientEndpoint, error)
	WaitForContact(ctx context.Context) error
	WaitForIsolation(ctx context.Context, isIsolated bool) bool
	CheckIsolation() error
}

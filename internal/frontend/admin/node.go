package admin

import (
	"context"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/runtime/query"
)

// observedNode is the part of a [node.Node] that the status and the metrics need. It changes nothing.
type observedNode interface {
	Name() string
	Address() string
	IsEphemeral() bool
	Self() clustermap.Incarnation
	Map() *clustermap.Map
	HasLease() bool
	Status() monitor.Status
	GetClusterTime() (time.Time, bool)
	GetTimeStatus() node.TimeStatus
	GetDialError(address string) error
	CheckIsolation() error
	Monitor() *monitor.Monitor
	Queries() *query.Exchange
}

// recordStore has the operations on records that the public API lacks.
type recordStore interface {
	bulk.Source
	bulk.Target
	BeginPartitionScan(ctx context.Context, partition clustermap.PartitionID) error
	ReadChanges(ctx context.Context, query node.ChangeQuery) (node.ChangePage, error)
	Execute(ctx context.Context, request *node.Request) error
	Locate(ctx context.Context, key string) (node.Location, error)
	WaitUntilReady(ctx context.Context) error
	WithDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc)
}

// clusterController has the operator's commands.
type clusterController interface {
	Decommission()
	SetAwaitsThirdCopies(isAwaiting bool)
	ReportRemoval(name string) (isRecorded bool)
	ReportAbsences(absentSince map[string]time.Time)
	RemoveNode(ctx context.Context, name string, kind clientapi.RemovalKind) error
	AssessDeclaration(name string) node.DeclarationRisk
	AcknowledgeDataLoss(ctx context.Context) (clustermap.DataLoss, error)
	BeginRestore(ctx context.Context) (restoreID uint64, err error)
	EndRestore(ctx context.Context, run *clustermap.RestoreRun) error
	ReportMirror(ctx context.Context, report clustermap.MirrorReport) error
	Promote(ctx context.Context) error
	PlanTimeStep() (time.Duration, error)
	StepClusterTime(ctx context.Context, step time.Duration) error
}

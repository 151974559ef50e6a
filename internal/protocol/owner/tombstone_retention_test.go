package owner

import (
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

// fieldRetention classifies one stored field. Either store gives a tombstone a value in that
// field which no purge may lose for the next few seconds, or reason says why it needs no retention.
type fieldRetention struct {
	store  func(shard *Shard, p *pipeline)
	reason string
}

func storeMetadata(change func(m *recordMetadata, now int64)) fieldRetention {
	return fieldRetention{store: func(shard *Shard, p *pipeline) { change(p.latest.getMetadata(), shard.now.UnixMilli()) }}
}

func storeOperation(operation record.Operation) fieldRetention {
	return fieldRetention{store: func(shard *Shard, p *pipeline) {
		shard.steps.applyOperations(p, step{operations: []record.Operation{operation}, results: make([]record.Result, 1)})
	}}
}

var (
	withLiveToken   = fieldRetention{reason: "it matters only while the token is live, and see Token.Token"}
	withStampExpiry = fieldRetention{reason: "see Stamp.ExpiresAt"}
	derivedField    = fieldRetention{reason: "it is derived from other fields"}

	fieldRetentions = map[string]fieldRetention{
		"Copy.Header.Version.Sequence": {reason: "the home's sequences rise without it (O1)"},
		"Copy.Header.Version.Counter":  {reason: "it starts again under each sequence"},
		"Copy.Header.Time":             {reason: "the voters keep a tombstone for the change feed (F6)"},
		"Copy.Header.Deadline":         derivedField,
		"Copy.Header.Holder":           derivedField,
		"Copy.Header.Tombstone":        derivedField,
		"Copy.Value":                   {reason: "see Record"},
		"Copy.Metadata":                {reason: "see Metadata"},
		"Copy.Log.End":                 derivedField,
		"Copy.Log.Data": {store: func(shard *Shard, p *pipeline) {
			shard.steps.applyOnce(p, clientapi.FormatTimedRequestID(time.UnixMilli(shard.now.UnixMilli()), "id"), step{operations: []record.Operation{record.Delete()}, results: make([]record.Result, 1)})
		}},

		"Record.contentType":     {reason: "a tombstone has no contents"},
		"Record.contents":        {reason: "a tombstone has no contents"},
		"Record.expiresAt":       {reason: "a tombstone has no contents"},
		"Record.revision":        storeOperation(record.GetRevision()),
		"Record.locks":           storeOperation(record.AcquireLock("lock", "holder", 60_000)),
		"Record.firstLockExpiry": derivedField,
		"Record.idleTimeout":     withLiveToken,
		"Record.idleExpiresAt": {store: func(shard *Shard, p *pipeline) {
			p.latest.record = p.latest.record.WithIdleTimeout(60_000).WithIdleStart(shard.now.UnixMilli())
		}},
		"Record.queue": withLiveToken,

		"Metadata.State.Generation":             storeMetadata(func(m *recordMetadata, _ int64) { m.Generation = 1 }),
		"Metadata.Floor":                        storeMetadata(func(m *recordMetadata, now int64) { m.Floor = now }),
		"Metadata.RequestFloor":                 storeMetadata(func(m *recordMetadata, now int64) { m.RequestFloor = uint64(now) }),
		"Metadata.Requests":                     storeMetadata(func(m *recordMetadata, now int64) { m.Requests = []format2Request{{ExpiresAt: now + 60_000}} }),
		"Metadata.Batches":                      storeMetadata(func(m *recordMetadata, now int64) { m.Batches = []completedBatch{{ExpiresAt: now + 60_000}} }),
		"Metadata.Stamp.ExpiresAt":              storeMetadata(func(m *recordMetadata, now int64) { m.Stamp.ExpiresAt = now }),
		"Metadata.Stamp.Stamp.Epoch":            withStampExpiry,
		"Metadata.Stamp.Stamp.Version.Sequence": withStampExpiry,
		"Metadata.Stamp.Stamp.Version.Counter":  withStampExpiry,

		"Metadata.State.Token.Token": {store: func(shard *Shard, p *pipeline) { shard.sessions.attachToken(p, session.Token{Token: 1}) }},
		"Metadata.State.Token.GraceDeadline": {store: func(shard *Shard, p *pipeline) {
			shard.sessions.setToken(p, session.Token{Token: 1, GraceDeadline: shard.now.UnixMilli() + 1})
		}},
		"Metadata.State.Token.ArrivedAt":             withLiveToken,
		"Metadata.State.Token.EndReason":             {reason: "a token that the record does not know counts as expired (H3)"},
		"Metadata.State.Token.Retried.Token":         withLiveToken,
		"Metadata.State.Token.Retried.ClientID":      withLiveToken,
		"Metadata.State.Token.Retried.Attempt":       withLiveToken,
		"Metadata.State.Token.Options.GracePeriod":   withLiveToken,
		"Metadata.State.Token.Options.ReportsLoss":   withLiveToken,
		"Metadata.State.Token.Options.LossData":      withLiveToken,
		"Metadata.State.Token.Options.ReportsExpiry": storeMetadata(func(m *recordMetadata, _ int64) { m.Token.Token, m.Token.Options.ReportsExpiry = 1, true }),
		"Metadata.State.Token.ExpiryToken":           {reason: "it matters only with Token.Options.ReportsExpiry"},
		"Metadata.State.Token.LossToken":             withLiveToken,
		"Metadata.State.Token.Unproven.Token":        withLiveToken,
		"Metadata.State.Token.Unproven.Process":      withLiveToken,
		"Metadata.State.Token.DiscardedExpiryToken":  withLiveToken,
		"Metadata.State.Token.ShadowedLosses":        withLiveToken,
		"Metadata.State.Token.DeliveredToken":        withLiveToken,
		"Metadata.State.Token.SuspendedIdleTimeout":  withLiveToken,
		"Metadata.State.Token.Inherited.LossToken":   withLiveToken,
		"Metadata.State.Token.Inherited.LossData":    withLiveToken,
		"Metadata.State.Token.Inherited.GracePeriod": withLiveToken,
		"Metadata.State.Token.Inherited.ExpiryToken": withLiveToken,
		"Metadata.State.IsRevocable":                 {reason: "it is not stored"},
		"Metadata.State.Events.DueAt":                {reason: "it matters only with Events.List, like the DueAt of each element"},
		"Metadata.State.Events.List": {store: func(shard *Shard, p *pipeline) {
			shard.sessions.addEvent(p, clientapi.EventID{Kind: clientapi.HolderLost, Token: 1}, "")
		}},
	}
)

// listLeafFields returns the paths of the fields of structure, and of the structs in it.
func listLeafFields(path string, structure reflect.Type) (paths []string) {
	if structure.Kind() != reflect.Struct {
		return []string{path}
	}
	for field := range structure.Fields() {
		paths = append(paths, listLeafFields(path+"."+field.Name, field.Type)...)
	}
	return paths
}

func TestEveryStoredFieldHasRetention(t *testing.T) {
	fields := slices.Concat(listLeafFields("Copy", reflect.TypeFor[versioned.Copy]()), listLeafFields("Metadata", reflect.TypeFor[recordMetadata]()))
	for _, name := range record.ListStoredFields() {
		fields = append(fields, "Record."+name)
	}
	require.ElementsMatch(t, fields, slices.Collect(maps.Keys(fieldRetentions)), "classify each field, and cover it in getTombstoneDeadline")

	for name, retention := range fieldRetentions {
		c := newTestCluster(t)
		c.execute(nodeA, record.Delete())
		c.runFor(time.Minute)
		c.execute(nodeA, record.Delete())
		shard := c.nodes[nodeA].Shard
		p := shard.startPipeline(shard.entries.find(testKey))
		*p.latest.getMetadata(), p.latest.watchedUntil = recordMetadata{}, 0
		if retention.store != nil {
			retention.store(shard, p)
		}
		copied := shard.encodeState(p)
		require.True(t, copied.Tombstone, name)
		require.Equal(t, retention.reason == "", copied.Holder != 0 || copied.Deadline > c.now.UnixMilli()+5000, name)
	}
}

// purgeIfDue waits for delay after a crash of the owner, and then purges as the voters would.
func (c *testCluster) purgeIfDue(delay time.Duration) (isPurged bool) {
	c.expel(nodeA)
	c.runFor(delay)
	stored := c.stored[testKey]
	if isPurged = stored.Tombstone && stored.Holder == 0 && stored.Deadline <= c.now.UnixMilli(); isPurged {
		c.purge()
	}
	return isPurged
}

func TestWatchedRevisionDoesNotReturnAfterPurge(t *testing.T) {
	for name, writes := range map[string][]record.Operation{
		"deletion": {record.Set("value", 0), record.Delete()},
		"expiry":   {record.Set("value", 1), record.GetType()},
		"lock":     {record.AcquireLock("lock", "holder", 1000), record.ReleaseLock("lock", "holder", "")},
	} {
		c := newTestCluster(t)
		watched := c.execute(nodeA, record.GetRevision())
		for _, write := range writes {
			c.execute(nodeA, write)
			c.runFor(time.Second)
		}
		require.True(t, c.purgeIfDue(time.Hour), name)

		require.Equal(t, record.FailureRevisionMismatch, c.execute(nodeB, record.RequireRevision(watched.Revision())).Failure, name)
	}
}

func TestPurgeCausesNoConflictSoonAfterWatch(t *testing.T) {
	for _, wasDeleted := range []bool{false, true} {
		c := newTestCluster(t)
		if wasDeleted {
			c.requireSuccess(c.call(nodeA, makeRequest(record.Set("value", 0), record.Delete())))
		}
		watched := c.execute(nodeA, record.GetRevision())
		c.requireSuccess(c.call(nodeA, Request{Payload: &Acquire{}}))
		c.requireSuccess(c.call(nodeA, makeRelease(c.acquire(nodeA))))
		c.purgeIfDue(59 * time.Second)

		require.Equal(t, record.NoFailure, c.execute(nodeB, record.RequireRevision(watched.Revision())).Failure)
	}
}

func TestRequestForExpiryEventOutlastsDeletion(t *testing.T) {
	c := newEventCluster(t)
	c.acquireWithOptions(clientapi.TokenOptions{ReportsExpiry: true}, record.Set("first", 0))
	c.requireSuccess(c.call(nodeA, makeRelease(c.handle)))
	c.execute(nodeA, record.Delete())
	require.False(t, c.purgeIfDue(DefaultConfig().GenerationRetention-time.Minute))

	c.execute(nodeB, record.Set("second", 100))
	c.runFor(time.Second)
	c.hint(nodeC)
	require.Equal(t, []uint64{c.handle.Token()}, c.takeDelivered())
	require.Less(t, c.stored[testKey].Deadline, c.now.UnixMilli()+time.Minute.Milliseconds(), "the event ends the retention")
}

func TestRequestForExpiryEventKeepsNoTombstoneIndefinitely(t *testing.T) {
	c := newEventCluster(t)
	c.acquireWithOptions(clientapi.TokenOptions{ReportsExpiry: true}, record.Set("value", 0))
	c.requireSuccess(c.call(nodeA, makeRelease(c.handle)))
	c.execute(nodeA, record.Delete())

	require.True(t, c.purgeIfDue(DefaultConfig().GenerationRetention+time.Minute))
}

func TestHeaderOfEmptySessionShowsIdleExpiry(t *testing.T) {
	const idleTimeout = 10 * time.Minute
	c := newEventCluster(t)
	c.acquireWithOptions(clientapi.TokenOptions{ReportsLoss: true, GracePeriod: time.Hour}, record.SetIdleTimeout(idleTimeout.Milliseconds()))
	c.nodes[nodeA].Detach(testKey, c.handle.Token())
	c.runUntilIdle()
	require.Equal(t, versioned.EncodeHolderDeadline(c.now.Add(idleTimeout).UnixMilli()), c.stored[testKey].Holder)

	c.execute(nodeB, record.Set("value", 0))
	require.Equal(t, versioned.EncodeHolderDeadline(c.now.Add(time.Hour).UnixMilli()), c.stored[testKey].Holder, "new contents have no idle timeout")
}

func TestTombstoneOfQueueIsPurged(t *testing.T) {
	c := newTestCluster(t)
	c.requireSuccess(c.call(nodeA, makeRequestWithID("id", record.Enqueue("entry"), record.ReadQueue(record.Cursor{}, 1))))
	c.execute(nodeA, record.Delete())

	require.True(t, c.purgeIfDue(time.Hour))
}

package record

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildRecord returns the result of operations on an absent record.
func buildRecord(t *testing.T, operations ...Operation) Record {
	o := newOwner(t)
	o.runStep(operations...)
	return o.record.WithPortableQueue()
}

func TestRepairKeepsLocksAndIdleTimeoutOfSession(t *testing.T) {
	saved := buildRecord(t, Set("saved", 9000), SetIdleTimeout(500), AcquireLock("saved", "holder", 9000))
	for _, hasSession := range []bool{true, false} {
		o := newOwner(t)
		o.setSession(hasSession, hasSession)
		o.runStep(SetField("corrupt", "1"), SetExpiry(50), SetIdleTimeout(700), AcquireLock("live", "holder", 9000))
		locks, revision := o.record.decode().locks, o.record.Revision()
		o.advanceTime(10)

		require.True(t, o.run(Repair(saved.WithIdleTimeout(500))).Applied)
		require.Equal(t, "saved", o.record.Value())
		require.Equal(t, locks, o.record.decode().locks)
		require.Positive(t, o.record.Revision().Compare(revision))
		require.Equal(t, map[bool]int64{true: 700, false: 500}[hasSession], o.record.IdleTimeout())
		require.Equal(t, map[bool]int64{true: 10_000, false: 1510}[hasSession], o.record.ExpiresAt())

		require.True(t, o.run(Repair("")).Applied)
		require.False(t, o.record.Exists())
		require.Equal(t, locks, o.record.decode().locks)
	}
}

func TestRepairRenumbersOnlyChangedQueue(t *testing.T) {
	saved := buildRecord(t, SetField("field", "saved"), Enqueue("first"))
	o := newOwner(t)
	o.setSession(true, true)
	o.runStep(SetField("field", "corrupt"), Enqueue("first"))
	cursor := o.record.Queue().GetCursor(1)
	requireState := func(expected map[uint64]string) {
		t.Helper()
		require.Equal(t, map[string]string{"field": "saved"}, maps.Collect(o.record.Fields()))
		require.Equal(t, expected, maps.Collect(o.record.Queue().All()))
		require.Equal(t, cursor, o.record.Queue().GetCursor(1))
	}

	o.run(Repair(saved))
	requireState(map[uint64]string{1: "first"})
	o.runStep(SetField("other", "corrupt"), Enqueue("second"), RepairExceptQueue(saved))
	requireState(map[uint64]string{1: "first", 2: "second"})
	o.run(Repair(saved))
	requireState(map[uint64]string{3: "first"})
}

func TestRepairExceptQueueLeavesNoEmptyHash(t *testing.T) {
	o := newOwner(t)
	o.runStep(SetField("field", "corrupt"), RepairExceptQueue(buildRecord(t, Enqueue("saved"))))
	require.False(t, o.record.Exists())
}

func TestRepairRefusesMalformedOrLargeSource(t *testing.T) {
	o := newOwner(t)
	o.context.MaxBytes = 4
	o.run(Set("live", 0))
	require.ErrorIs(t, o.run(Repair("malformed")).Err(), ErrInvalidOperation)
	require.ErrorIs(t, o.run(Repair(buildRecord(t, Set("large", 0)))).Err(), ErrTooLarge)
	require.Equal(t, "live", o.record.Value())
}

// K1516.
func TestRestoredQueueRefusesCursorOfClusterWithSameVersions(t *testing.T) {
	source := newOwner(t)
	source.context.CreationID = 1 << 50
	source.runStep(Enqueue("mirrored"))
	mirrored := source.record.WithPortableQueue()
	source.runStep(Enqueue("lagging"))
	for _, overwrite := range []Operation{Restore(mirrored), Repair(mirrored)} {
		standby := newOwner(t)
		standby.context.CreationID = 1 << 51
		standby.runStep(overwrite)
		standby.runStep(Enqueue("unread"))
		require.ErrorIs(t, standby.run(TrimQueueThrough(source.record.Queue().GetCursor(2))).Err(), ErrQueueReset)
		require.EqualValues(t, 2, standby.run(TrimQueueThrough(standby.record.Queue().GetCursor(2))).Number)
	}
}

// K1602.
func TestRepairAppliesSuspendedIdleTimeout(t *testing.T) {
	saved := buildRecord(t, Set("saved", 0), SetIdleTimeout(500))
	o := newOwner(t)
	o.setSession(true, false)
	o.context.Suspension = &IdleSuspension{Timeout: 700}
	require.True(t, o.run(Repair(saved.WithIdleTimeout(500))).Applied)
	require.Equal(t, o.context.Now+700, o.record.ExpiresAt())
}

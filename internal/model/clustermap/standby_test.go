package clustermap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var standbyTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

func newStandbyMap(t *testing.T) *Map {
	settings := Settings{PartitionCount: 2, AwaitedBackup: StandbyBackupID}
	require.NoError(t, settings.StartTerms(0, standbyTime))
	m := New(settings)
	m.Partitions[0] = &Partition{HomeTerm: 3, ConfigNumber: 1, Voters: []Replica{{Incarnation: 1}}}
	return m
}

func makeReport(source string, epoch int64, id uint64, position string) *MirrorReport {
	return &MirrorReport{MirrorState: MirrorState{SourceID: source, CopyEpoch: epoch, CopyID: id, Position: position, CompleteAt: 5}}
}

func TestStandbyFollowsOneSourceAndOneCopy(t *testing.T) {
	settings := &newStandbyMap(t).Settings
	isApplied := func(report *MirrorReport) bool {
		settings.ApplyMirrorReport(report, standbyTime)
		return settings.HasMirrorReport(report)
	}
	require.False(t, isApplied(makeReport("a", 1, 7, "position")), "a position needs a copy")
	require.True(t, isApplied(makeReport("a", 1, 7, "")))
	require.Zero(t, settings.Standby.CompleteAt)
	require.False(t, isApplied(makeReport("a", 1, 8, "")), "two copies must not share an epoch")
	require.False(t, isApplied(makeReport("b", 2, 8, "")), "another source")
	require.True(t, isApplied(makeReport("a", 1, 7, "position")))
	require.True(t, isApplied(makeReport("a", 2, 8, "")))
	require.EqualValues(t, 5, settings.Standby.CompleteAt)
	require.False(t, isApplied(makeReport("a", 1, 7, "position")))
	require.Error(t, settings.CheckCopyEpoch(1))
	require.NoError(t, settings.CheckCopyEpoch(2))

	settings.RequireFullCopy()
	require.False(t, isApplied(makeReport("a", 2, 8, "position")))
	require.False(t, isApplied(makeReport("a", 3, 9, "position")))
	require.True(t, isApplied(makeReport("a", 4, 9, "")))
	require.Zero(t, settings.Standby.CompleteAt)

	settings = &Settings{}
	require.False(t, isApplied(makeReport("a", 1, 7, "")), "an ordinary cluster")
}

// The source begins as many terms as it may after the last report.
func TestPromotedTermExceedsCeilingOfSource(t *testing.T) {
	for _, sourceLead := range []time.Duration{-time.Hour, 0, time.Hour} {
		for _, ceiling := range []Ceiling{0, 1 << 33} {
			m, report := newStandbyMap(t), makeReport("a", 1, 7, "")
			report.SourceCeiling, report.SourceTerm = ceiling, ceiling.GetTerm(standbyTime.Add(sourceLead))
			m.Settings.ApplyMirrorReport(report, standbyTime)
			promotedAt := standbyTime.Add(24 * time.Hour)
			delta, err := m.PlanPromotion(promotedAt)
			require.NoError(t, err)
			require.Len(t, delta.Partitions, 2)
			for _, change := range delta.Partitions {
				require.Greater(t, change.Partition.HomeTerm, ceiling.GetTerm(promotedAt.Add(sourceLead)))
			}
			require.ErrorContains(t, delta.Settings.CheckMirrorReport(report), "promoted")

			delta, err = m.PlanPromotion(standbyTime.Add(-24 * time.Hour))
			require.NoError(t, err)
			require.Greater(t, delta.Settings.Standby.PromotedTerm, report.SourceTerm, "after a step back")
		}
	}
}

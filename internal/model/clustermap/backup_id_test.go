package clustermap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestLaterRestoreStartsAtHigherTerm(t *testing.T) {
	takenAt := time.Unix(1_800_000_000, 0)
	id, err := ParseBackupID(BackupID{FloorTerm: 100, UnixMinute: uint32(takenAt.Unix() / 60), Digest: 7}.String())
	require.NoError(t, err)
	for age, expected := range map[time.Duration]uint64{-time.Hour: 101, 0: 101, time.Hour: 161 + termsPerDoubling, 1e6 * time.Hour: 101 + maxAgeTerms + 107_260} {
		require.Equal(t, expected, id.ComputeFirstHomeTerm(takenAt.Add(age)), age)
	}
	for _, text := range []string{"", "1-2", "1-2-3-4", "01-2-3", "100000000-2-3"} {
		_, err := ParseBackupID(text)
		require.ErrorContains(t, err, "is not a backup id")
	}
}

// Each restart of all nodes takes over a second, and begins one or two terms.
func TestSecondRestoreOfRecentBackupExceedsTermsOfFirst(t *testing.T) {
	takenAt := time.Unix(1_800_000_000, 0)
	id := BackupID{FloorTerm: 100, UnixMinute: uint32(takenAt.Unix() / 60)}
	countTerms := func(age, interval time.Duration) uint64 {
		return id.ComputeFirstHomeTerm(takenAt.Add(age+interval)) - id.ComputeFirstHomeTerm(takenAt.Add(age))
	}
	require.Greater(t, countTerms(0, time.Second), uint64(2))
	require.Greater(t, countTerms(time.Hour, 20*time.Second), uint64(20))
	require.Greater(t, countTerms(24*time.Hour, time.Minute), uint64(5))
	knownissue.ExpectFailure(t, "K10", func(t knownissue.T) { require.Greater(t, countTerms(30*24*time.Hour, time.Minute), uint64(5)) })
}

package clustermap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLaterRestoreStartsAtHigherTerm(t *testing.T) {
	takenAt := time.Unix(1_800_000_000, 0)
	id, err := ParseBackupID(BackupID{FloorTerm: 100, UnixMinute: uint32(takenAt.Unix() / 60), Digest: 7}.String())
	require.NoError(t, err)
	for age, expected := range map[time.Duration]uint64{-time.Hour: 101, 0: 101, time.Hour: 161, 1e6 * time.Hour: 101 + maxAgeTerms} {
		require.Equal(t, expected, id.ComputeFirstHomeTerm(takenAt.Add(age)), age)
	}
	for _, text := range []string{"", "1-2", "1-2-3-4", "01-2-3", "100000000-2-3"} {
		_, err := ParseBackupID(text)
		require.ErrorContains(t, err, "is not a backup id")
	}
}

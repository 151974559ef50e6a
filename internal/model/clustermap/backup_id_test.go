package clustermap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const year = 365 * 24 * time.Hour

var takenAt = time.Unix(1_800_000_000, 0)

// backupIDs has both forms, with and without a floor above the lowest ceiling.
var backupIDs = map[string]uint64{
	FormatWideBackupID(100<<WideCounterBits, takenAt, 7):                                     100 << WideCounterBits,
	FormatWideBackupID(1<<62, takenAt, 7):                                                    1 << 62,
	FormatBackupID(BackupOrigin{TokenFloor: Ceiling(0).GetTerm(takenAt) << CounterBits}, 7):  Ceiling(0).GetTerm(takenAt) << CounterBits,
	FormatBackupID(BackupOrigin{Ceiling(1<<33).GetTerm(takenAt) << CounterBits, 1 << 33}, 7): Ceiling(1<<33).GetTerm(takenAt) << CounterBits,
}

func startRestore(t *testing.T, id string, now time.Time) *Settings {
	settings := &Settings{AwaitedBackup: id}
	require.NoError(t, settings.StartTerms(0, now))
	return settings
}

func TestMalformedBackupIDsAreRefused(t *testing.T) {
	for _, text := range []string{"", "1-2", "1-2-3-4", "01-2-3", "100000000-2-3", "t1-2", "t1-2-3 ", "t1000000000-0-3", "t1-ffffffffffffffff-3"} {
		_, err := ParseBackupID(text)
		require.ErrorContains(t, err, "is not a backup id", text)
	}
}

// The first cluster begins a term whenever M23 allows one.
func TestSecondRestoreExceedsTermsOfFirst(t *testing.T) {
	for id := range backupIDs {
		for _, age := range []time.Duration{0, time.Hour, 24 * time.Hour, year / 12, 20 * year} {
			for _, interval := range []time.Duration{TermInterval, time.Second, time.Minute, year} {
				first, second := startRestore(t, id, takenAt.Add(age)), startRestore(t, id, takenAt.Add(age+interval))
				lastTerm := first.FirstHomeTerm - 1 + uint64(interval/TermInterval)
				require.Greater(t, second.FirstHomeTerm, lastTerm, "backup %s, age %v, interval %v", id, age, interval)
			}
		}
	}
}

func TestRestoreExceedsFloorOfBackupUnderAnyClock(t *testing.T) {
	for id, tokenFloor := range backupIDs {
		for _, now := range []time.Time{{}, time.Unix(0, 0), takenAt.Add(-time.Hour), takenAt} {
			settings := startRestore(t, id, now)
			require.Greater(t, settings.MakeSequence(settings.FirstHomeTerm, 1), tokenFloor)
			require.GreaterOrEqual(t, settings.TermCeiling.GetTerm(now.Add(TermInterval))+1, settings.FirstHomeTerm)
		}
		require.ErrorContains(t, (&Settings{AwaitedBackup: id}).StartTerms(0, takenAt.Add(200*year)), "check the clock")
	}
}

func TestSuccessiveRestoresUseNoTerms(t *testing.T) {
	settings, now := new(Settings), takenAt
	require.NoError(t, settings.StartTerms(0, now))
	require.EqualValues(t, 1, settings.FirstHomeTerm)
	for range 10_000 {
		now = now.Add(time.Hour)
		id := FormatBackupID(BackupOrigin{settings.TermCeiling.GetTerm(now) << CounterBits, settings.TermCeiling}, 0)
		now = now.Add(24 * time.Hour)
		settings = startRestore(t, id, now)
	}
	require.Equal(t, Ceiling(0).GetTerm(now)+1, settings.FirstHomeTerm)
}

// K1775
func TestBackupsOfClusterWithoutCeilingShareOne(t *testing.T) {
	for _, floor := range []uint64{100 << WideCounterBits, uint64(takenAt.UnixNano()), 1 << 62} {
		ids := []string{FormatWideBackupID(floor, takenAt, 7), FormatWideBackupID(floor+50<<WideCounterBits, takenAt.Add(24*time.Hour), 8)}
		for index, id := range ids {
			restoredAt := takenAt.Add(48 * time.Hour)
			first, second := startRestore(t, id, restoredAt), startRestore(t, ids[1-index], restoredAt.Add(time.Second))
			require.Greater(t, second.FirstHomeTerm, first.FirstHomeTerm, "floor %d, first backup %s", floor, id)
		}
	}
}

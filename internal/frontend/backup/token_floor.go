package backup

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// termMargin is how often a partition of a cluster without a ceiling may change
// its home after a backup before its tokens reach the backup's token floor.
const termMargin = 1 << 16

// computeTokenFloor returns Summary.TokenFloor of a backup whose records have at most highestSequence.
func computeTokenFloor(terms admin.Terms, highestSequence uint64, finishedAt time.Time) uint64 {
	if terms.Ceiling == nil {
		return (max(terms.HighestTerm, highestSequence>>clustermap.WideCounterBits) + termMargin) << clustermap.WideCounterBits
	}
	return max(terms.Ceiling.GetTerm(finishedAt)<<clustermap.CounterBits, highestSequence)
}

// FormatID returns the id that a cluster must be created with to accept the backup.
func (s Summary) FormatID() string {
	digest := cmp.Or(s.directoryID, crc32.ChecksumIEEE(fmt.Appendln(nil, s.ClusterID, s.StartedAt.UnixNano(), s.FinishedAt.UnixNano())))
	if s.Ceiling == nil {
		return clustermap.FormatWideBackupID(s.TokenFloor, s.StartedAt, digest)
	}
	return clustermap.FormatBackupID(clustermap.BackupOrigin{TokenFloor: s.TokenFloor, Ceiling: *s.Ceiling}, digest)
}

// checkTarget returns an error unless the cluster with terms awaits the backup. The id of a directory has a
// token floor that rises while it is followed, so any of its ids will do, unless a saved token has passed that.
func (s Summary) checkTarget(terms admin.Terms) error {
	if s.directoryID == 0 || !strings.HasSuffix(terms.AwaitedBackup, fmt.Sprintf("-%x", s.directoryID)) || terms.TokenFloor <= s.highestSequence {
		return terms.CheckBackupID(s.FormatID())
	}
	return nil
}

// CheckTokenFloor returns an error if no new cluster can accept the backup, because too few fencing tokens remain.
func (s Summary) CheckTokenFloor() error { return clustermap.CheckTokenFloor(s.TokenFloor) }

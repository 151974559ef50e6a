package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/health"
)

// R20: the table's time does not advance without a quorum, during which the member may have died.
func TestReelectedLeaderConfirmsMembersAnew(t *testing.T) {
	const tableTime, leaseDuration = time.Hour, time.Second
	table := newLeaseTable(health.DefaultConfig(), 2, nil, 0, leaseDuration)
	table.detector.SetMembers([]clustermap.Member{{Incarnation: 1}}, tableTime, 0)
	for _, nextTerm := range []uint64{3, 4} {
		table.detector.RecordRenewal(1, health.Renewal{HasNewGrant: true}, tableTime, leaseDuration)
		require.Empty(t, table.detector.ListUnconfirmed(tableTime, leaseDuration))

		table = newLeaseTable(health.DefaultConfig(), nextTerm, table, time.Minute, leaseDuration)

		require.Equal(t, []clustermap.Incarnation{1}, table.detector.ListUnconfirmed(tableTime, leaseDuration))
	}
}

package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// L4: only a request that precedes the first entry of its write may lack NeedsSync.
func TestExemptionFromNeedsSyncDependsOnOrderWithinStep(t *testing.T) {
	earlier, appended, later := new(packet), new(packet), new(packet)
	write := replication.KeyVersion{Key: "key"}
	s := step{
		sent:   []*packet{earlier, appended, later},
		logged: []sentEntry{{Entry: ownerlog.Entry{Key: write.Key}, batch: &sentAppend{packetIndex: 1}}},
	}

	require.True(t, s.hasFirstEntryAfter(earlier, write))
	require.False(t, s.hasFirstEntryAfter(later, write))
}

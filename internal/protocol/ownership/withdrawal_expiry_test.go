package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

func TestExpiryAfterFinalWithdrawalNamesTokenOfHolder(t *testing.T) {
	for name, lifetime := range map[string]time.Duration{"live token": gracePeriod / 2, "ended token": 2 * gracePeriod} {
		t.Run(name, func(t *testing.T) {
			c := newEventCluster(t)
			c.acquireWithOptions(clientapi.TokenOptions{ReportsExpiry: true}, record.Set("1", lifetime.Milliseconds()))
			c.failAcquire(nodeB, makeAcquire(0, record.Increment(1)))
			c.nodes[nodeB].unblockQuorum()

			c.runWithHints(lifetime + time.Second)

			events := c.takeEvents()
			require.NotEmpty(t, events)
			for _, event := range events {
				require.Equal(t, clientapi.EventID{Kind: clientapi.RecordExpired, Token: c.handle.Token()}, event.ID)
			}
		})
	}
}

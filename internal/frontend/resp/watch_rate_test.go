package resp

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/roamkv/roamkv/internal/frontend/access"
)

func TestReadOnlyClientsWatchAbsentKeysAtLimitedRate(t *testing.T) {
	server := startSingleNode(t, Config{Access: access.Policy{Password: "writer", ReadOnlyPassword: "reader"}})
	server.readOnlyTombstones.SetLimit(rate.Every(longStallTimeout))
	server.readOnlyTombstones.SetBurst(1)
	reader, writer := connectClient(t, server), connectClient(t, server)
	reader.requireReply("AUTH reader", okReply)
	writer.requireReply("AUTH writer", okReply)
	writer.requireReply("SET present value", okReply)
	for _, key := range []string{"present", "present", "first"} {
		reader.requireReply("WATCH "+key, okReply)
		reader.requireReply("UNWATCH", okReply)
	}

	reader.requireError("WATCH second", "TRYAGAIN")

	require.Equal(t, nullArray{}, reader.runTransaction("GET second"), "a transaction must not run without its guard")
	writer.requireReply("WATCH second", okReply)
}

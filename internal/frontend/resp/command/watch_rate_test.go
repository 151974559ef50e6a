package command

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/testing/resptest"
)

func TestReadOnlyClientsWatchAbsentKeysAtLimitedRate(t *testing.T) {
	server := startSingleNode(t, conn.Config{Access: access.Policy{Password: "writer", ReadOnlyPassword: "reader"}})
	server.readOnlyTombstones.SetLimit(rate.Every(time.Hour))
	server.readOnlyTombstones.SetBurst(1)
	reader, writer := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
	reader.RequireReply("AUTH reader", resptest.OKReply)
	writer.RequireReply("AUTH writer", resptest.OKReply)
	writer.RequireReply("SET present value", resptest.OKReply)
	for _, key := range []string{"present", "present", "first"} {
		reader.RequireReply("WATCH "+key, resptest.OKReply)
		reader.RequireReply("UNWATCH", resptest.OKReply)
	}

	reader.RequireError("WATCH second", "TRYAGAIN")

	require.Equal(t, resptest.NullArray{}, reader.RunTransaction("GET second"), "a transaction must not run without its guard")
	writer.RequireReply("WATCH second", resptest.OKReply)
}

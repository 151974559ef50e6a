package resp

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyGoRedisGetsTryAgainWithoutReason(t *testing.T) {
	server := startSingleNode(t, Config{})
	refused := fmt.Sprintf("ROAM.ONCE once@%d:id INCR key", time.Now().Add(time.Hour).UnixMilli())
	for library, expected := range map[string]string{"go-redis(,go1.26)": "^TRYAGAIN$", "redis-py": "^TRYAGAIN unavailable: "} {
		client := connectClient(t, server)
		client.sendCommands("SET other value", "CLIENT SETINFO LIB-NAME "+library, refused, "INCR", refused)
		require.Equal(t, []any{okReply, okReply}, client.receiveElements(2))
		require.Regexp(t, expected, client.receiveReply())
		requireErrorReply(t, client.receiveReply(), "ERR wrong number of arguments")
		require.Regexp(t, expected, client.receiveReply())
	}
}

package conn

import (
	"testing"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/testing/resptest"
)

// The client gives up well within maxPromptReadDelay, and keeps its connection.
func TestAcquireDoesNotFenceRetryAfterShortPause(t *testing.T) {
	t.Parallel()
	server, store := startPausedServer(t)
	retrying := resptest.ConnectClient(t, serveStore(t, store.Node))
	abandoned := store.connectPausedClient(t, server)
	abandoned.SendCommands("ROAM.ACQUIRE device")
	time.Sleep(maxPromptReadDelay * 2 / 5)
	token := retrying.CallForString("ROAM.ACQUIRE device")

	close(store.resumed)

	resptest.RequireErrorReply(t, abandoned.ReceiveElements(2)[1], codec.RetryPrefix)
	retrying.RequireReply("ROAM.FENCED "+token+" SET device value", resptest.OKReply)
}

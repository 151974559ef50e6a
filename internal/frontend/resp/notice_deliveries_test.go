package resp

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// endQueuedHandle returns the reply of ROAM.LOST for the queue "lost".
func endQueuedHandle(holder *testClient) []any {
	token := holder.callForString("ROAM.ACQUIRE device QUEUE lost")
	holder.requireReply("ROAM.RELEASE device "+token, okReply)
	return []any{[]any{"device", token}}
}

func TestLossNoticeOutlastsRepeatedResets(t *testing.T) {
	t.Parallel()
	server := startSingleNode(t, Config{})
	expected := endQueuedHandle(connectClient(t, server))
	for range maxRepeats + 1 {
		broken := connectClient(t, server)
		broken.requireReply("ROAM.LOST lost 0", expected)
		require.NoError(t, broken.Conn.(*net.TCPConn).SetLinger(0))
		require.NoError(t, broken.Close())
	}
	connectClient(t, server).requireReply("ROAM.LOST lost 10000", expected)
}

func TestUnconfirmedLossNoticeIsRepeatedOnce(t *testing.T) {
	t.Parallel()
	server := startSingleNode(t, Config{})
	for _, isClosed := range []bool{false, true} {
		expected := endQueuedHandle(connectClient(t, server))
		for range maxRepeats + 1 {
			reader := connectClient(t, server)
			if reader.requireReply("ROAM.LOST lost 10000", expected); isClosed {
				require.NoError(t, reader.Close())
			}
		}
		connectClient(t, server).requireReply("ROAM.LOST lost 1500", []any{})
	}
}

func TestNextCommandConfirmsLossNotice(t *testing.T) {
	t.Parallel()
	server := startSingleNode(t, Config{})
	reader := connectClient(t, server)
	reader.requireReply("ROAM.LOST lost 0", endQueuedHandle(reader))
	reader.requireReply("ROAM.LOST lost 1", []any{})
	require.NoError(t, reader.Close())
	connectClient(t, server).requireReply("ROAM.LOST lost 1500", []any{})
}

// Nothing tells the client's new connection from that of another client.
func TestPushedNoticeOutlastsReconnect(t *testing.T) {
	t.Parallel()
	server := startSingleNode(t, Config{})
	broken, reconnected := connectClient(t, server), connectClient(t, server)
	broken.callCommand("HELLO 3")
	token := broken.callForString("ROAM.ACQUIRE device PUSH")
	require.NoError(t, broken.Close())
	reconnected.callCommand("HELLO 3")
	connectClient(t, server).callForString("ROAM.ACQUIRE device")

	firstMessage := reconnected.callCommand("ROAM.LOST other 200")
	knownissue.ExpectFailure(t, "K18", func(t knownissue.T) { require.Equal(t, pushReply{"roam.lost", "device", token}, firstMessage) })
}

package resp

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestQueueCommands(t *testing.T) {
	_, servers := startThreeNodes(t)
	holder, backEnd := connectClient(t, servers[0]), connectClient(t, servers[1])
	fenced := "ROAM.FENCED " + holder.callForString("ROAM.ACQUIRE key")
	holder.requireReply("ROAM.READQUEUE key 0", []any{})
	backEnd.requireReply("ROAM.ONCE id ROAM.ENQUEUE key a", int64(1))
	holder.requireReply("ROAM.ONCE id ROAM.ENQUEUE key a", int64(1))
	backEnd.requireError("ROAM.ONCE id ROAM.ENQUEUE key b", "ERR request id reused")
	require.Equal(t, []any{int64(2), int64(1)}, backEnd.runTransaction("ROAM.ENQUEUE key b", "HSET key field value"))

	first, second := []any{int64(1), "a"}, []any{int64(2), "b"}
	for _, client := range []*testClient{holder, backEnd} {
		client.requireReply("ROAM.READQUEUE key 0", []any{first, second})
		client.requireReply("ROAM.READQUEUE key 0 count 1", []any{first})
		client.requireReply("ROAM.READQUEUE key 1", []any{second})
		client.requireReply("ROAM.READQUEUE key 18446744073709551615", []any{})
	}
	for _, invalid := range []string{"TRIMQUEUE key -1", "READQUEUE key x", "READQUEUE key 0 COUNT 0", "READQUEUE key 0 1"} {
		holder.requireError("ROAM."+invalid, "ERR")
	}
	holder.requireReply(fenced+" ROAM.TRIMQUEUE key 9223372036854775807", int64(2))
	holder.requireReply("HDEL key field", int64(1))
	backEnd.requireReply("ROAM.ENQUEUE key c", int64(3))
	backEnd.requireReply("SET key value", okReply)
	backEnd.requireError("ROAM.ENQUEUE key d", "WRONGTYPE")
}

func TestQueueReportsLimitGapAndReset(t *testing.T) {
	_, servers := startThreeNodes(t)
	holder, backEnd := connectClient(t, servers[0]), connectClient(t, servers[1])
	token := holder.callForString("ROAM.ACQUIRE key")
	backEnd.requireReply("ROAM.ENQUEUE key a MAXLEN 1", int64(1))
	backEnd.requireError("ROAM.ENQUEUE key b MAXLEN 1", "QUEUEFULL")
	backEnd.requireError("ROAM.ENQUEUE key b maxbytes 3", "QUEUEFULL")
	backEnd.requireReply("ROAM.ENQUEUE key b MAXLEN 1 DROPOLDEST", int64(2))
	for _, invalid := range []string{"MAXLEN", "MAXLEN 0", "MAXBYTES -1", "DROP"} {
		backEnd.requireError("ROAM.ENQUEUE key c "+invalid, "ERR")
	}
	holder.requireReply("ROAM.READQUEUE key 0 COUNT 5 WITHMISSED", []any{int64(1), []any{[]any{int64(2), "b"}}})

	backEnd.requireReply("DEL key", int64(1))
	for _, client := range []*testClient{holder, backEnd} {
		client.requireReply("ROAM.READQUEUE key 1 WITHMISSED", []any{int64(1), []any{}})
		client.requireReply("ROAM.READQUEUE key 2 WITHMISSED", []any{int64(0), []any{}})
		client.requireError("ROAM.READQUEUE key 3", "QUEUERESET")
	}

	holder.requireReply("ROAM.RELEASE key "+token, okReply)
	backEnd.requireReply("ROAM.ENQUEUE key c", int64(1))
	backEnd.requireError("ROAM.READQUEUE key 2", "QUEUERESET")
	backEnd.requireError("ROAM.TRIMQUEUE key 2", "QUEUERESET")
	backEnd.requireReply("ROAM.READQUEUE key 0", []any{[]any{int64(1), "c"}})
}

func TestCursorDetectsQueueThatWasRecreatedWithoutToken(t *testing.T) {
	_, servers := startThreeNodes(t)
	reader, writer := connectClient(t, servers[0]), connectClient(t, servers[1])
	readFirstCursor := func() string {
		return reader.callCommand("ROAM.READQUEUE key 0 WITHCURSORS COUNT 1").([]any)[0].([]any)[0].(string)
	}
	writer.requireReply("ROAM.ENQUEUE key old", int64(1))
	oldCursor := readFirstCursor()
	reader.requireReply("ROAM.READQUEUE key "+oldCursor+" WITHCURSORS WITHMISSED", []any{int64(0), []any{}})

	writer.requireReply("DEL key", int64(1))
	writer.requireReply("ROAM.ENQUEUE key first", int64(1))
	writer.requireReply("ROAM.ENQUEUE key second", int64(2))

	for _, client := range []*testClient{reader, writer} {
		client.requireError("ROAM.READQUEUE key "+oldCursor, "QUEUERESET")
		client.requireError("ROAM.TRIMQUEUE key "+oldCursor, "QUEUERESET")
		client.requireError("ROAM.TRIMQUEUE key 1@", "ERR")
	}
	newCursor := readFirstCursor()
	reader.requireReply("ROAM.READQUEUE key "+newCursor, []any{[]any{int64(2), "second"}})
	reader.requireReply("ROAM.TRIMQUEUE key "+newCursor, int64(1))
}

func TestPlainNumberSkipsNoEntryOfRecreatedQueue(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	client.requireReply("ROAM.ENQUEUE key old", int64(1))
	client.requireReply("ROAM.READQUEUE key 0", []any{[]any{int64(1), "old"}})
	client.requireReply("DEL key", int64(1))
	client.runTransaction("ROAM.ENQUEUE key first", "ROAM.ENQUEUE key second")

	if entries, isPage := client.callCommand("ROAM.READQUEUE key 1").([]any); isPage {
		knownissue.ExpectFailure(t, "K12", func(t knownissue.T) { require.Len(t, entries, 2) })
	} else {
		t.Fatal("the read was refused, so K12 is fixed: require that, and remove the expected failure")
	}
}

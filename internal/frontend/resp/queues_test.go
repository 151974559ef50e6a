package resp

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// readCursor returns the cursor of the entry of "key" that has sequence.
func (c *testClient) readCursor(sequence int) string {
	c.t.Helper()
	for _, pair := range c.callCommand("ROAM.READQUEUE key 0 WITHCURSORS").([]any) {
		if cursor := pair.([]any)[0].(string); strings.HasPrefix(cursor, strconv.Itoa(sequence)+"@") {
			return cursor
		}
	}
	require.FailNow(c.t, "the queue lacks the entry", "sequence %d", sequence)
	return ""
}

func TestQueueCommands(t *testing.T) {
	_, servers := startThreeNodes(t)
	holder, backEnd := connectClient(t, servers[0]), connectClient(t, servers[1])
	fenced := "ROAM.FENCED " + holder.callForString("ROAM.ACQUIRE key")
	holder.requireReply("ROAM.READQUEUE key 0", []any{})
	backEnd.requireReply("ROAM.ONCE id ROAM.ENQUEUE key a", int64(1))
	holder.requireReply("ROAM.ONCE id ROAM.ENQUEUE key a", int64(1))
	backEnd.requireError("ROAM.ONCE id ROAM.ENQUEUE key b", "ERR request id reused")
	require.Equal(t, []any{int64(2), int64(1)}, backEnd.runTransaction("ROAM.ENQUEUE key b", "HSET key field value"))

	for _, client := range []*testClient{holder, backEnd} {
		first, second := []any{client.readCursor(1), "a"}, []any{client.readCursor(2), "b"}
		client.requireReply("ROAM.READQUEUE key 0", []any{first, second})
		client.requireReply("ROAM.READQUEUE key 0 count 1", []any{first})
		client.requireReply("ROAM.READQUEUE key "+client.readCursor(1), []any{second})
		client.requireReply("ROAM.READQUEUE key 18446744073709551615", []any{})
	}
	holder.requireReply(fenced+" ROAM.READQUEUE key 0 COUNT 1", []any{[]any{holder.readCursor(1), "a"}})
	holder.requireReply(fenced+" ROAM.READQUEUE key "+holder.readCursor(1), []any{[]any{holder.readCursor(2), "b"}})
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
	fenced, cursor := "ROAM.FENCED "+token, holder.readCursor(2)
	holder.requireReply(fenced+" ROAM.READQUEUE key 0 COUNT 5 WITHMISSED", []any{int64(1), []any{[]any{cursor, "b"}}})

	backEnd.requireReply("DEL key", int64(1))
	holder.requireReply(fenced+" ROAM.READQUEUE key 1"+cursor[1:]+" WITHMISSED", []any{int64(1), []any{}})
	holder.requireReply(fenced+" ROAM.READQUEUE key "+cursor+" WITHMISSED", []any{int64(0), []any{}})
	holder.requireError(fenced+" ROAM.READQUEUE key 3"+cursor[1:], "QUEUERESET")
	for _, client := range []*testClient{holder, backEnd} {
		client.requireReply("ROAM.READQUEUE key 1"+cursor[1:]+" WITHMISSED", []any{int64(1), []any{}})
		client.requireReply("ROAM.READQUEUE key "+cursor+" WITHMISSED", []any{int64(0), []any{}})
		client.requireError("ROAM.READQUEUE key 3"+cursor[1:], "QUEUERESET")
	}

	holder.requireReply("ROAM.RELEASE key "+token, okReply)
	backEnd.requireReply("ROAM.ENQUEUE key c", int64(1))
	backEnd.requireError("ROAM.READQUEUE key "+cursor, "QUEUERESET")
	backEnd.requireError("ROAM.TRIMQUEUE key "+cursor, "QUEUERESET")
	backEnd.requireReply("ROAM.READQUEUE key 0", []any{[]any{backEnd.readCursor(1), "c"}})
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
	reader.requireReply("ROAM.READQUEUE key "+newCursor, []any{[]any{reader.readCursor(2), "second"}})
	reader.requireReply("ROAM.TRIMQUEUE key "+newCursor, int64(1))
}

func TestPlainNumberSkipsNoEntryOfRecreatedQueue(t *testing.T) {
	const refusal = "ERR a queue cursor is required"
	_, servers := startThreeNodes(t)
	for index, server := range servers {
		client := connectClient(t, server)
		client.callCommand("DEL key")
		client.requireReply("ROAM.ENQUEUE key old", int64(1))
		var positions []any
		for _, prefix := range []string{"", "ROAM.CONFIRMED ", "ROAM.ONCE " + strconv.Itoa(index) + " "} {
			positions = append(positions, client.callCommand(prefix + "ROAM.READQUEUE key 0").([]any)[0].([]any)[0])
		}
		positions = append(positions, client.runTransaction("ROAM.READQUEUE key 0").([]any)[0].([]any)[0].([]any)[0])
		client.requireReply("DEL key", int64(1))
		require.Equal(t, []any{int64(1), int64(2)}, client.runTransaction("ROAM.ENQUEUE key first", "ROAM.ENQUEUE key second"))

		for _, command := range []string{"ROAM.READQUEUE key ", "ROAM.CONFIRMED ROAM.READQUEUE key ", "ROAM.TRIMQUEUE key "} {
			for _, position := range positions {
				client.requireError(command+fmt.Sprint(position), "QUEUERESET")
			}
			client.requireError(command+"1", refusal)
			requireErrorReply(t, client.runTransaction("HSET key field value", command+"1"), refusal)
		}
		client.requireReply("HLEN key", int64(0))
		client.requireReply("ROAM.TRIMQUEUE key 0", int64(0))
		client.requireReply("ROAM.TRIMQUEUE key 9223372036854775807", int64(2))
	}
}

func TestSessionRefusesPlainNumbers(t *testing.T) {
	const refusal = "ERR a queue cursor is required, because the sequence number 1 can match a later queue of the key: pass 0, or a cursor that ROAM.READQUEUE"
	client := connectClient(t, startSingleNode(t, Config{}))
	client.runTransaction("ROAM.ENQUEUE key a", "ROAM.ENQUEUE key b")
	replies := client.runTransaction("ROAM.ACQUIRE key", "ROAM.READQUEUE key 0 COUNT 1").([]any)
	require.Equal(t, []any{[]any{client.readCursor(1), "a"}}, replies[1])
	fenced := "ROAM.FENCED " + replies[0].(string) + " "

	for _, command := range []string{"ROAM.READQUEUE key 1", "ROAM.TRIMQUEUE key 1"} {
		client.requireError(fenced+command, refusal)
		client.requireError(fenced+"ROAM.ONCE id "+command, refusal)
		requireErrorReply(t, client.runTransaction(fenced+"HSET key field value", command), refusal)
		requireErrorReply(t, client.runTransaction("ROAM.ACQUIRE key", "HSET key field value", command), refusal)
	}

	client.requireReply("HLEN key", int64(0))
	client.requireReply(fenced+"ROAM.TRIMQUEUE key "+client.readCursor(2), int64(2))
}

func TestRepeatByKeyOfAppliedTrimReturnsFirstReply(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	client.runTransaction("ROAM.ENQUEUE key a", "ROAM.ENQUEUE key b", "ROAM.ENQUEUE key c")
	trim := "ROAM.ONCE id ROAM.TRIMQUEUE key " + client.readCursor(2)
	client.requireReply("ROAM.FENCED "+client.callForString("ROAM.ACQUIRE key")+" "+trim, int64(2))
	client.callForString("ROAM.ACQUIRE key")

	client.requireReply(trim, int64(2))
}

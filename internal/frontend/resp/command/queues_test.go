package command

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/testing/resptest"
)

// readCursor returns the cursor of the entry of "key" that has sequence.
func readCursor(c *resptest.Client, sequence int) string {
	c.T.Helper()
	for _, pair := range c.CallCommand("ROAM.READQUEUE key 0 WITHCURSORS").([]any) {
		if cursor := pair.([]any)[0].(string); strings.HasPrefix(cursor, strconv.Itoa(sequence)+"@") {
			return cursor
		}
	}
	require.FailNow(c.T, "the queue lacks the entry", "sequence %d", sequence)
	return ""
}

func TestQueueCommands(t *testing.T) {
	_, servers := startThreeNodes(t)
	holder, backEnd := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	fenced := "ROAM.FENCED " + holder.CallForString("ROAM.ACQUIRE key")
	holder.RequireReply("ROAM.READQUEUE key 0", []any{})
	backEnd.RequireReply("ROAM.ONCE id ROAM.ENQUEUE key a", int64(1))
	holder.RequireReply("ROAM.ONCE id ROAM.ENQUEUE key a", int64(1))
	backEnd.RequireError("ROAM.ONCE id ROAM.ENQUEUE key b", "ERR request id reused")
	require.Equal(t, []any{int64(2), int64(1)}, backEnd.RunTransaction("ROAM.ENQUEUE key b", "HSET key field value"))

	for _, client := range []*resptest.Client{holder, backEnd} {
		first, second := []any{readCursor(client, 1), "a"}, []any{readCursor(client, 2), "b"}
		client.RequireReply("ROAM.READQUEUE key 0", []any{first, second})
		client.RequireReply("ROAM.READQUEUE key 0 count 1", []any{first})
		client.RequireReply("ROAM.READQUEUE key "+readCursor(client, 1), []any{second})
		client.RequireReply("ROAM.READQUEUE key 18446744073709551615", []any{})
	}
	holder.RequireReply(fenced+" ROAM.READQUEUE key 0 COUNT 1", []any{[]any{readCursor(holder, 1), "a"}})
	holder.RequireReply(fenced+" ROAM.READQUEUE key "+readCursor(holder, 1), []any{[]any{readCursor(holder, 2), "b"}})
	for _, invalid := range []string{"TRIMQUEUE key -1", "READQUEUE key x", "READQUEUE key 0 COUNT 0", "READQUEUE key 0 1"} {
		holder.RequireError("ROAM."+invalid, "ERR")
	}
	holder.RequireReply(fenced+" ROAM.TRIMQUEUE key 9223372036854775807", int64(2))
	holder.RequireReply("HDEL key field", int64(1))
	backEnd.RequireReply("ROAM.ENQUEUE key c", int64(3))
	backEnd.RequireReply("SET key value", resptest.OKReply)
	backEnd.RequireError("ROAM.ENQUEUE key d", "WRONGTYPE")
}

func TestQueueReportsLimitGapAndReset(t *testing.T) {
	_, servers := startThreeNodes(t)
	holder, backEnd := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	token := holder.CallForString("ROAM.ACQUIRE key")
	backEnd.RequireReply("ROAM.ENQUEUE key a MAXLEN 1", int64(1))
	backEnd.RequireError("ROAM.ENQUEUE key b MAXLEN 1", "QUEUEFULL")
	backEnd.RequireError("ROAM.ENQUEUE key b maxbytes 3", "QUEUEFULL")
	backEnd.RequireReply("ROAM.ENQUEUE key b MAXLEN 1 DROPOLDEST", int64(2))
	for _, invalid := range []string{"MAXLEN", "MAXLEN 0", "MAXBYTES -1", "DROP"} {
		backEnd.RequireError("ROAM.ENQUEUE key c "+invalid, "ERR")
	}
	fenced, cursor := "ROAM.FENCED "+token, readCursor(holder, 2)
	holder.RequireReply(fenced+" ROAM.READQUEUE key 0 COUNT 5 WITHMISSED", []any{int64(1), []any{[]any{cursor, "b"}}})

	backEnd.RequireReply("DEL key", int64(1))
	holder.RequireReply(fenced+" ROAM.READQUEUE key 1"+cursor[1:]+" WITHMISSED", []any{int64(1), []any{}})
	holder.RequireReply(fenced+" ROAM.READQUEUE key "+cursor+" WITHMISSED", []any{int64(0), []any{}})
	holder.RequireError(fenced+" ROAM.READQUEUE key 3"+cursor[1:], "QUEUERESET")
	for _, client := range []*resptest.Client{holder, backEnd} {
		client.RequireReply("ROAM.READQUEUE key 1"+cursor[1:]+" WITHMISSED", []any{int64(1), []any{}})
		client.RequireReply("ROAM.READQUEUE key "+cursor+" WITHMISSED", []any{int64(0), []any{}})
		client.RequireError("ROAM.READQUEUE key 3"+cursor[1:], "QUEUERESET")
	}

	holder.RequireReply("ROAM.RELEASE key "+token, resptest.OKReply)
	backEnd.RequireReply("ROAM.ENQUEUE key c", int64(1))
	backEnd.RequireError("ROAM.READQUEUE key "+cursor, "QUEUERESET")
	backEnd.RequireError("ROAM.TRIMQUEUE key "+cursor, "QUEUERESET")
	backEnd.RequireReply("ROAM.READQUEUE key 0", []any{[]any{readCursor(backEnd, 1), "c"}})
}

func TestCursorDetectsQueueThatWasRecreatedWithoutToken(t *testing.T) {
	_, servers := startThreeNodes(t)
	reader, writer := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	readFirstCursor := func() string {
		return reader.CallCommand("ROAM.READQUEUE key 0 WITHCURSORS COUNT 1").([]any)[0].([]any)[0].(string)
	}
	writer.RequireReply("ROAM.ENQUEUE key old", int64(1))
	oldCursor := readFirstCursor()
	reader.RequireReply("ROAM.READQUEUE key "+oldCursor+" WITHCURSORS WITHMISSED", []any{int64(0), []any{}})

	writer.RequireReply("DEL key", int64(1))
	writer.RequireReply("ROAM.ENQUEUE key first", int64(1))
	writer.RequireReply("ROAM.ENQUEUE key second", int64(2))

	for _, client := range []*resptest.Client{reader, writer} {
		client.RequireError("ROAM.READQUEUE key "+oldCursor, "QUEUERESET")
		client.RequireError("ROAM.TRIMQUEUE key "+oldCursor, "QUEUERESET")
		client.RequireError("ROAM.TRIMQUEUE key 1@", "ERR")
	}
	newCursor := readFirstCursor()
	reader.RequireReply("ROAM.READQUEUE key "+newCursor, []any{[]any{readCursor(reader, 2), "second"}})
	reader.RequireReply("ROAM.TRIMQUEUE key "+newCursor, int64(1))
}

func TestPlainNumberSkipsNoEntryOfRecreatedQueue(t *testing.T) {
	const refusal = "ERR a queue cursor is required"
	_, servers := startThreeNodes(t)
	for index, server := range servers {
		client := resptest.ConnectClient(t, server)
		client.CallCommand("DEL key")
		client.RequireReply("ROAM.ENQUEUE key old", int64(1))
		var positions []any
		for _, prefix := range []string{"", "ROAM.CONFIRMED ", "ROAM.ONCE " + strconv.Itoa(index) + " "} {
			positions = append(positions, client.CallCommand(prefix + "ROAM.READQUEUE key 0").([]any)[0].([]any)[0])
		}
		positions = append(positions, client.RunTransaction("ROAM.READQUEUE key 0").([]any)[0].([]any)[0].([]any)[0])
		client.RequireReply("DEL key", int64(1))
		require.Equal(t, []any{int64(1), int64(2)}, client.RunTransaction("ROAM.ENQUEUE key first", "ROAM.ENQUEUE key second"))

		for _, command := range []string{"ROAM.READQUEUE key ", "ROAM.CONFIRMED ROAM.READQUEUE key ", "ROAM.TRIMQUEUE key "} {
			for _, position := range positions {
				client.RequireError(command+fmt.Sprint(position), "QUEUERESET")
			}
			client.RequireError(command+"1", refusal)
			resptest.RequireErrorReply(t, client.RunTransaction("HSET key field value", command+"1"), refusal)
		}
		client.RequireReply("HLEN key", int64(0))
		client.RequireReply("ROAM.TRIMQUEUE key 0", int64(0))
		client.RequireReply("ROAM.TRIMQUEUE key 9223372036854775807", int64(2))
	}
}

func TestSessionRefusesPlainNumbers(t *testing.T) {
	const refusal = "ERR a queue cursor is required, because the sequence number 1 can match a later queue of the key: pass 0, or a cursor that ROAM.READQUEUE"
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	client.RunTransaction("ROAM.ENQUEUE key a", "ROAM.ENQUEUE key b")
	replies := client.RunTransaction("ROAM.ACQUIRE key", "ROAM.READQUEUE key 0 COUNT 1").([]any)
	require.Equal(t, []any{[]any{readCursor(client, 1), "a"}}, replies[1])
	fenced := "ROAM.FENCED " + replies[0].(string) + " "

	for _, command := range []string{"ROAM.READQUEUE key 1", "ROAM.TRIMQUEUE key 1"} {
		client.RequireError(fenced+command, refusal)
		client.RequireError(fenced+"ROAM.ONCE id "+command, refusal)
		resptest.RequireErrorReply(t, client.RunTransaction(fenced+"HSET key field value", command), refusal)
		resptest.RequireErrorReply(t, client.RunTransaction("ROAM.ACQUIRE key", "HSET key field value", command), refusal)
	}

	client.RequireReply("HLEN key", int64(0))
	client.RequireReply(fenced+"ROAM.TRIMQUEUE key "+readCursor(client, 2), int64(2))
}

func TestRepeatByKeyOfAppliedTrimReturnsFirstReply(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	client.RunTransaction("ROAM.ENQUEUE key a", "ROAM.ENQUEUE key b", "ROAM.ENQUEUE key c")
	trim := "ROAM.ONCE id ROAM.TRIMQUEUE key " + readCursor(client, 2)
	client.RequireReply("ROAM.FENCED "+client.CallForString("ROAM.ACQUIRE key")+" "+trim, int64(2))
	client.CallForString("ROAM.ACQUIRE key")

	client.RequireReply(trim, int64(2))
}

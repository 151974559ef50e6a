package command

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/testing/resptest"
)

// changeFollower keeps the cursor of ROAM.CHANGES.
type changeFollower struct {
	t       *testing.T
	cursor  string
	options string
}

func startFollower(t *testing.T, client *resptest.Client) *changeFollower {
	reply := client.CallCommand("ROAM.CHANGES 0 0").([]any)
	require.Empty(t, reply[1])
	return &changeFollower{t, reply[0].(string), "COUNT 1000"}
}

func (f *changeFollower) readPage(client *resptest.Client) (changes [][]any) {
	reply := client.CallCommand(fmt.Sprintf("ROAM.CHANGES %s 1 %s", f.cursor, f.options)).([]any)
	require.Len(f.t, reply, 2)
	f.cursor = reply[0].(string)
	for _, change := range reply[1].([]any) {
		changes = append(changes, change.([]any))
	}
	return changes
}

// readAll returns the last change of each key, until a page is empty.
func (f *changeFollower) readAll(client *resptest.Client) map[string][]any {
	last := map[string][]any{}
	for emptyCount := 0; emptyCount < 2; { // The first may only end an earlier round.
		changes := f.readPage(client)
		if len(changes) == 0 {
			emptyCount++
		}
		for _, change := range changes {
			last[change[0].(string)] = change
		}
	}
	return last
}

func TestChangesShowContentsSessionsAndDeletionsOnEveryNode(t *testing.T) {
	t.Parallel()
	cluster, servers := startThreeNodes(t)
	writer, reader := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	writer.CallCommand("SET earlier 1")
	follower, startedAt := startFollower(t, reader), time.Now()
	writer.CallCommand("SET text value PXAT 99999999999999")
	token := writer.CallForString("ROAM.ACQUIRE device")
	writer.CallCommand("HSET device state online")
	writer.CallCommand("ROAM.ENQUEUE device push")
	for range 3 {
		writer.CallCommand("GET absent")
	}

	changes := follower.readAll(resptest.ConnectClient(t, servers[2]))
	require.NotContains(t, changes, "absent")
	text, device := changes["text"], changes["device"]
	require.Equal(t, []any{"text", "string", "value", text[3], text[4], nil, nil, int64(99999999999999), []any{}}, text)
	require.WithinDuration(t, startedAt, time.UnixMilli(text[4].(int64)), time.Minute)
	require.Equal(t, []any{"device", "hash", []any{"state", "online"}, device[3], device[4], token, cluster.Config(0).Name, int64(0), []any{"push"}}, device)

	writer.CallCommand("ROAM.RELEASE device " + token)
	writer.CallCommand("DEL text")
	changes = follower.readAll(reader)
	require.Equal(t, []any{"text", "none", nil}, changes["text"][:3])
	require.Greater(t, changes["text"][3], text[3])
	require.Equal(t, []any{token, nil}, changes["device"][5:7])
}

func TestChangesApplyCountPrefixPartAndScope(t *testing.T) {
	t.Parallel()
	policy, _ := accesstest.FollowUsers(t, accesstest.FormatUser("all", "write", `""`)+accesstest.FormatUser("tenant", "read", `"a:", "c:"`))
	server := startSingleNode(t, conn.Config{Access: policy})
	all, tenant := connectUser(t, server, "all"), connectUser(t, server, "tenant")
	start := startFollower(t, all).cursor
	for index := range 60 {
		all.CallCommand(fmt.Sprintf("SET %c:%d 1", 'a'+index%3, index))
	}
	follow := func(options string) *changeFollower { return &changeFollower{t, start, options} }

	require.Len(t, follow("COUNT 7").readPage(all), 7)
	require.Len(t, follow("COUNT 1").readAll(all), 60)
	require.Len(t, follow("PREFIX b: COUNT 3").readAll(all), 20)
	require.Len(t, follow("COUNT 3").readAll(tenant), 40)
	require.Empty(t, follow("PREFIX b:").readAll(tenant))
	firstPart := follow("PART 0 2")
	first, second := firstPart.readAll(all), follow("PART 1 2").readAll(all)
	require.NotEmpty(t, first)
	require.NotEmpty(t, second)
	require.Equal(t, 60, len(first)+len(second))
	all.RequireError("ROAM.CHANGES "+firstPart.cursor+" 1 PART 1 2", "ERR invalid request for changes: the cursor belongs to another part")
}

func TestChangesRefuseBadInputAndForeignCursor(t *testing.T) {
	t.Parallel()
	client, other := resptest.ConnectClient(t, startSingleNode(t, conn.Config{})), resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	cursor := startFollower(t, client).cursor
	for _, arguments := range []string{"1 1", cursor[:len(cursor)-1] + " 1", "0 -1", "0 1 COUNT 0", "0 1 PREFIX", "0 1 PART 2 2", "0 1 PART -1 2", "0 1 PART 0 0", "0 1 PART 0 99999999999"} {
		client.RequireError("ROAM.CHANGES "+arguments, "ERR ")
	}
	other.RequireError("ROAM.CHANGES "+cursor+" 1", "GAP ")
}

func TestChangesWaitForFirstChange(t *testing.T) {
	t.Parallel()
	server := startSingleNode(t, conn.Config{})
	reader, writer := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
	reader.SendCommands("ROAM.CHANGES " + startFollower(t, reader).cursor + " 0")
	writer.CallCommand("SET key 1")
	require.Equal(t, "key", reader.ReceiveReply().([]any)[1].([]any)[0].([]any)[0])
}

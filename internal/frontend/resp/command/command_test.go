package command

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/testing/resptest"
)

// FuzzRecordCommands runs arbitrary record commands without a node, and checks
// that each writes exactly one reply and that no read changes the record.
func FuzzRecordCommands(f *testing.F) {
	f.Add("set k v ex 10 get\ngetrange k -5 2\nsetrange k 9 x\nincrbyfloat k 1e308\ngetex k persist")
	f.Add("hset k a 1 b 2\nhscan k 0 match [a count 1\nhmget k a a\nhincrbyfloat k a .5\nhdel k a b")
	f.Add("roam.lock k l h 10\nroam.getlock k l\nroam.requirelock k l t\nroam.unlock k l t\nroam.setidle k 5")
	f.Fuzz(func(t *testing.T, script string) {
		var current record.Record
		for line := range strings.SplitSeq(script, "\n") {
			arguments := strings.Split(line, " ")
			found := findCommand(arguments[0])
			if found == nil || found.parse == nil || !found.acceptsCount(len(arguments)) {
				continue
			}
			parsed := parseInvocation(found, arguments[1], arguments[2:])
			if parsed.err != nil {
				continue
			}
			require.True(t, found.hasFlag(isWrite) || parsed.operation.IsReadOnly())
			var results [1]record.Result
			current, _ = record.Apply(current, []record.Operation{parsed.operation}, record.Context{Now: 1, MaxBytes: 1000}, results[:])
			require.NoError(t, current.Validate())

			var w codec.Writer
			parsed.writeResult(&w, &results[0])
			client := resptest.Client{T: t, Reader: bufio.NewReader(bytes.NewReader(w.Buffer))}
			client.ReceiveReply()
			_, err := client.Reader.ReadByte()
			require.ErrorIs(t, err, io.EOF)
		}
	})
}

func TestEveryCommandIsDocumented(t *testing.T) {
	content, err := os.ReadFile("../../../../docs/redis.md")
	require.NoError(t, err)
	words := strings.FieldsFunc(string(content), func(character rune) bool { return strings.ContainsRune("` \n", character) })
	for _, listed := range commandList {
		require.True(t, slices.Contains(words, strings.ToUpper(listed.name)), listed.name)
	}
}

func TestCommandsAcrossKeysAreRefused(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	client.RequireReply("SET a 1", resptest.OKReply)
	for _, line := range []string{"DEL a b", "EXISTS a b", "MGET a b", "MSET a 2 b 2", "RENAME a b", "FLUSHALL"} {
		client.RequireError(line, "CROSSSLOT")
	}
	for _, line := range []string{"SET b 2", "DEL a b"} {
		client.RequireReply("MULTI", resptest.OKReply)
		client.RequireReply("INCR a", resptest.StatusReply("QUEUED"))
		client.RequireError(line, "CROSSSLOT")
		client.RequireError("EXEC", "EXECABORT")
	}
	client.RequireError("WATCH a b", "CROSSSLOT")
	require.Equal(t, resptest.NullArray{}, client.RunTransaction("INCR a"), "a transaction whose WATCH failed must not run")
	client.RequireReply("GET a", "1")
	client.RequireReply("EXISTS b", int64(0))
}

func TestConnectionCommands(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{Version: "1.2.3"}))
	client.SendRaw("ECHO \"a b\"\r\n")
	require.Equal(t, "a b", client.ReceiveReply())
	client.RequireError("SELECT 1", "ERR DB index")
	client.RequireError("HELLO 4", "NOPROTO")
	client.RequireError("AUTH secret", "ERR AUTH <password> called without")
	client.RequireReply("CLIENT GETNAME", nil)
	client.RequireReply("CLIENT SETINFO LIB-NAME test", resptest.OKReply)
	client.RequireError("CLIENT KILL x", "ERR unknown subcommand")
	client.RequireReply("COMMAND COUNT", int64(len(commandList)))
	require.Len(t, client.CallCommand("COMMAND"), len(commandList))
	require.Contains(t, client.CallCommand("INFO"), "roamkv_version:1.2.3\r\n")
	client.RequireReply("INFO cluster", "# Cluster\r\ncluster_enabled:0\r\n")

	client.SendCommands("HSET h a 1", "HGETALL h", "HELLO 3 SETNAME edge", "HGETALL h", "CLIENT INFO", "RESET", "HGETALL h", "QUIT", "PING")
	require.Equal(t, []any{int64(1), []any{"a", "1"}}, client.ReceiveElements(2))
	require.Subset(t, client.ReceiveReply(), resptest.MapReply{"server", "roamkv", "proto", int64(3)})
	require.Equal(t, resptest.MapReply{"a", "1"}, client.ReceiveReply())
	require.Contains(t, client.ReceiveReply(), "name=edge db=0 resp=3 lib-name=test")
	require.Equal(t, []any{resptest.StatusReply("RESET"), []any{"a", "1"}, resptest.OKReply}, client.ReceiveElements(3))
	client.RequireClosed()
}

func TestScanReturnsEveryKeyOnce(t *testing.T) {
	_, servers := startThreeNodes(t)
	clients := []*resptest.Client{resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1]), resptest.ConnectClient(t, servers[2])}
	var expected []any
	for _, suffix := range strings.Split("abcdefghijklmnopqrstuvwxyz", "") {
		clients[0].RequireReply("HSET device:"+suffix+" a 1", int64(1))
		expected = append(expected, "device:"+suffix)
	}
	clients[0].RequireReply("SET text 1", resptest.OKReply)
	clients[0].RequireReply("SET deleted 1", resptest.OKReply)
	clients[0].RequireReply("DEL deleted", int64(1))
	clients[0].CallForString("ROAM.LOCK only-locked name holder 3600000")

	scanAll := func(options string) (keys []any) {
		for cursor, pageCount := "0", 0; pageCount == 0 || cursor != "0"; pageCount++ {
			page := clients[pageCount%len(clients)].CallCommand("SCAN " + cursor + " " + options).([]any)
			cursor, keys = page[0].(string), append(keys, page[1].([]any)...)
		}
		return keys
	}
	require.ElementsMatch(t, expected, scanAll("MATCH device:* COUNT 3"))
	require.Equal(t, []any{"text"}, scanAll("TYPE string"))
	clients[0].RequireReply("HSET device:b b 2", int64(1))
	clients[2].CallCommand("ROAM.ACQUIRE device:c")
	require.Equal(t, []any{"device:b"}, scanAll("FIELD a 1 FIELD b 2"))
	require.Equal(t, []any{"device:c"}, scanAll("HELD"))
	require.Len(t, scanAll("UNHELD FIELD a 1 MATCH device:[a-d]"), 3)
	clients[1].RequireError("SCAN 0 HELD UNHELD", "ERR a scan cannot select both")
	clients[1].RequireError("SCAN 0 FIELD a", "ERR syntax")
	clients[1].RequireError("HSCAN device:a 0 HELD", "ERR syntax")
	require.ElementsMatch(t, append(expected, "text"), clients[1].CallCommand("KEYS *"))
	clients[1].SendCommands("SET last 1", "DBSIZE", "DEL last")
	require.Equal(t, []any{resptest.OKReply, int64(len(expected) + 2), int64(1)}, clients[1].ReceiveElements(3))
	clients[1].RequireError("SCAN 99999", "ERR invalid cursor")
	require.Contains(t, getLocation(clients[1], "text")["owner"], "node-0", "a scan must move nothing")
}

func TestSizeLimitsLoseNothing(t *testing.T) {
	server := startSingleNode(t, conn.Config{})
	client := resptest.ConnectClient(t, server)
	client.RequireReply("SET a "+strings.Repeat("x", 1<<20), resptest.OKReply)
	client.RequireError("APPEND a x", "ERR size limit exceeded: the record would have 1048577 bytes")
	client.RequireError("SETRANGE a 9223372036854775807 x", "ERR size limit exceeded")
	client.RequireError("GET "+strings.Repeat("k", 1025), "ERR too large: the key has 1025 bytes")
	client.RequireReply("HSET h f "+strings.Repeat("x", 1<<16), int64(1))
	client.RequireError("HMGET h"+strings.Repeat(" f", 1000), "ERR repeated field names")

	client.SendRaw("MULTI\r\n" + strings.Repeat("DEL a\r\n", maxTransactionCommands+1) + "EXEC\r\n")
	replies := client.ReceiveElements(maxTransactionCommands + 3)
	resptest.RequireErrorReply(t, replies[maxTransactionCommands+1], "ERR the transaction exceeds")
	resptest.RequireErrorReply(t, replies[maxTransactionCommands+2], "EXECABORT")

	client.SendCommands("SET b 1", "SET a "+strings.Repeat("x", 2*conn.DefaultMaxRequestBytes))
	require.Equal(t, resptest.OKReply, client.ReceiveReply())
	resptest.RequireErrorReply(t, client.ReceiveReply(), "ERR an argument of 8388608 bytes")
	client.RequireReply("GET b", "1")

	const httpHeader, tlsHeader, stunHeader = "POST / HTTP/1.1\r\nHost: localhost\r\n", "\x16\x03\x01", "\x00\x01"
	for _, header := range []string{httpHeader, tlsHeader, stunHeader} {
		browser := resptest.ConnectClient(t, server)
		browser.SendRaw(header + "\r\nDEL a\r\n")
		resptest.RequireErrorReply(t, browser.ReceiveReply(), "ERR Protocol error")
		browser.RequireClosed()
	}
	resptest.ConnectClient(t, server).RequireReply("STRLEN a", int64(1<<20))
}

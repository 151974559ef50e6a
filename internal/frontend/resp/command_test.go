package resp

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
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

			var w replyWriter
			parsed.writeResult(&w, &results[0])
			client := testClient{t: t, reader: bufio.NewReader(bytes.NewReader(w.buffer))}
			client.receiveReply()
			_, err := client.reader.ReadByte()
			require.ErrorIs(t, err, io.EOF)
		}
	})
}

func TestEveryCommandIsDocumented(t *testing.T) {
	content, err := os.ReadFile("../../../docs/redis.md")
	require.NoError(t, err)
	words := strings.FieldsFunc(string(content), func(character rune) bool { return strings.ContainsRune("` \n", character) })
	for _, listed := range commandList {
		require.True(t, slices.Contains(words, strings.ToUpper(listed.name)), listed.name)
	}
}

func TestCommandsAcrossKeysAreRefused(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	client.requireReply("SET a 1", okReply)
	for _, line := range []string{"DEL a b", "EXISTS a b", "MGET a b", "MSET a 2 b 2", "RENAME a b", "FLUSHALL"} {
		client.requireError(line, "CROSSSLOT")
	}
	for _, line := range []string{"SET b 2", "DEL a b"} {
		client.requireReply("MULTI", okReply)
		client.requireReply("INCR a", statusReply("QUEUED"))
		client.requireError(line, "CROSSSLOT")
		client.requireError("EXEC", "EXECABORT")
	}
	client.requireError("WATCH a b", "CROSSSLOT")
	require.Equal(t, nullArray{}, client.runTransaction("INCR a"), "a transaction whose WATCH failed must not run")
	client.requireReply("GET a", "1")
	client.requireReply("EXISTS b", int64(0))
}

func TestConnectionCommands(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{Version: "1.2.3"}))
	client.sendRaw("ECHO \"a b\"\r\n")
	require.Equal(t, "a b", client.receiveReply())
	client.requireError("SELECT 1", "ERR DB index")
	client.requireError("HELLO 4", "NOPROTO")
	client.requireError("AUTH secret", "ERR AUTH <password> called without")
	client.requireReply("CLIENT GETNAME", nil)
	client.requireReply("CLIENT SETINFO LIB-NAME test", okReply)
	client.requireError("CLIENT KILL x", "ERR unknown subcommand")
	client.requireReply("COMMAND COUNT", int64(len(commandList)))
	require.Len(t, client.callCommand("COMMAND"), len(commandList))
	require.Contains(t, client.callCommand("INFO"), "roamkv_version:1.2.3\r\n")
	client.requireReply("INFO cluster", "# Cluster\r\ncluster_enabled:0\r\n")

	client.sendCommands("HSET h a 1", "HGETALL h", "HELLO 3 SETNAME edge", "HGETALL h", "CLIENT INFO", "RESET", "HGETALL h", "QUIT", "PING")
	require.Equal(t, []any{int64(1), []any{"a", "1"}}, client.receiveElements(2))
	require.Subset(t, client.receiveReply(), mapReply{"server", "roamkv", "proto", int64(3)})
	require.Equal(t, mapReply{"a", "1"}, client.receiveReply())
	require.Contains(t, client.receiveReply(), "name=edge db=0 resp=3 lib-name=test")
	require.Equal(t, []any{statusReply("RESET"), []any{"a", "1"}, okReply}, client.receiveElements(3))
	client.requireClosed()
}

func TestScanReturnsEveryKeyOnce(t *testing.T) {
	_, servers := startThreeNodes(t)
	clients := []*testClient{connectClient(t, servers[0]), connectClient(t, servers[1]), connectClient(t, servers[2])}
	var expected []any
	for _, suffix := range strings.Split("abcdefghijklmnopqrstuvwxyz", "") {
		clients[0].requireReply("HSET device:"+suffix+" a 1", int64(1))
		expected = append(expected, "device:"+suffix)
	}
	clients[0].requireReply("SET text 1", okReply)
	clients[0].requireReply("SET deleted 1", okReply)
	clients[0].requireReply("DEL deleted", int64(1))
	clients[0].callForString("ROAM.LOCK only-locked name holder 3600000")

	scanAll := func(options string) (keys []any) {
		for cursor, pageCount := "0", 0; pageCount == 0 || cursor != "0"; pageCount++ {
			page := clients[pageCount%len(clients)].callCommand("SCAN " + cursor + " " + options).([]any)
			cursor, keys = page[0].(string), append(keys, page[1].([]any)...)
		}
		return keys
	}
	require.ElementsMatch(t, expected, scanAll("MATCH device:* COUNT 3"))
	require.Equal(t, []any{"text"}, scanAll("TYPE string"))
	require.ElementsMatch(t, append(expected, "text"), clients[1].callCommand("KEYS *"))
	clients[1].sendCommands("SET last 1", "DBSIZE", "DEL last")
	require.Equal(t, []any{okReply, int64(len(expected) + 2), int64(1)}, clients[1].receiveElements(3))
	clients[1].requireError("SCAN 99999", "ERR invalid cursor")
	require.Contains(t, getLocation(clients[1], "text")["owner"], "node-0", "a scan must move nothing")
}

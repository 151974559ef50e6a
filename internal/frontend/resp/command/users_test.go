package command

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

var roleNames = []string{"none", "read", "write", "admin"}

// permittedCommands has an example of every command under the least role that may run it. KEY stands for each of its keys.
var permittedCommands = map[string]string{
	"none": "AUTH wrong, HELLO 9, QUIT, RESET",
	"read": `PING, ECHO a, SELECT 0, CLIENT ID, INFO, COMMAND COUNT, CONFIG GET a, TIME, SLOWLOG GET, SLOWLOG LEN, MULTI, EXEC, DISCARD, UNWATCH, WATCH KEY,
		SCAN 0, KEYS *, DBSIZE, COPY a b, FLUSHALL, FLUSHDB, LCS a b, MOVE a 1, RENAME a b, RENAMENX a b, SWAPDB 0 1,
		GET KEY, MGET KEY KEY, STRLEN KEY, GETRANGE KEY 0 1, EXISTS KEY KEY, TOUCH KEY, TYPE KEY, TTL KEY, PTTL KEY, EXPIRETIME KEY, PEXPIRETIME KEY,
		HGET KEY f, HMGET KEY f, HGETALL KEY, HKEYS KEY, HVALS KEY, HLEN KEY, HEXISTS KEY f, HSTRLEN KEY f, HSCAN KEY 0,
		ROAM.UNORDERED, ROAM.NODES, ROAM.DEPARTURES 0 1, ROAM.CHANGES 0 1, ROAM.LOCATE KEY, ROAM.GETIDLE KEY, ROAM.GETLOCK KEY l, ROAM.REQUIRELOCK KEY l 1, ROAM.READQUEUE KEY 0,
		ROAM.FENCED 1 GET KEY, ROAM.CONFIRMED GET KEY`,
	"write": `SET KEY 1, SETNX KEY 1, SETEX KEY 9 1, PSETEX KEY 9 1, GETSET KEY 1, GETDEL KEY, GETEX KEY, MSET KEY 1 KEY 1, MSETNX KEY 1, APPEND KEY 1, SETRANGE KEY 0 1,
		INCR KEY, DECR KEY, INCRBY KEY 1, DECRBY KEY 1, INCRBYFLOAT KEY 1, DEL KEY KEY, DELIFEQ KEY 1, UNLINK KEY, EXPIRE KEY 9, PEXPIRE KEY 9, EXPIREAT KEY 9, PEXPIREAT KEY 9, PERSIST KEY,
		HSET KEY f 1, HMSET KEY f 1, HSETNX KEY f 1, HDEL KEY f, HINCRBY KEY f 1, HINCRBYFLOAT KEY f 1,
		ROAM.CAS KEY 1 2, ROAM.HCAS KEY f 1 2, ROAM.SETIDLE KEY 9, ROAM.LOCK KEY l h 9, ROAM.UNLOCK KEY l 1, ROAM.ENQUEUE KEY 1, ROAM.TRIMQUEUE KEY 0,
		ROAM.ACQUIRE KEY, ROAM.RELEASE KEY 1, ROAM.ACK KEY 1 lost, ROAM.EVENTS 1, ROAM.LEASE 100, ROAM.NOTICES id 0 1, ROAM.ONCE id GET KEY, ROAM.FENCED 1 DEL KEY`,
	"admin": "SLOWLOG RESET",
}

func connectUser(t *testing.T, server testServer, name string) *resptest.Client {
	client := resptest.ConnectClient(t, server)
	client.RequireReply(fmt.Sprintf("AUTH %s %[1]s-password", name), resptest.OKReply)
	return client
}

func TestEveryCommandWithEachRoleAndOutsidePrefixes(t *testing.T) {
	var users string
	for _, role := range roleNames[1:] {
		users += accesstest.FormatUser(role, role, `"own:", "second:"`)
	}
	policy, _ := accesstest.FollowUsers(t, users)
	server := startSingleNode(t, conn.Config{Access: policy})
	// runLast returns the reply to the last line, on a new connection.
	runLast := func(role string, lines ...string) (reply string) {
		client := resptest.ConnectClient(t, server)
		defer client.Close()
		if role != "none" {
			client.RequireReply(fmt.Sprintf("AUTH %s %[1]s-password", role), resptest.OKReply)
		}
		for _, line := range lines {
			reply = fmt.Sprint(client.CallCommand(line))
		}
		return reply
	}
	isDecided := map[string]bool{}
	for requiredRank, required := range roleNames {
		for example := range strings.FieldsFuncSeq(permittedCommands[required], func(character rune) bool { return character == ',' }) {
			example = strings.TrimSpace(example)
			isDecided[strings.ToLower(strings.Fields(example)[0])] = true
			own, other := strings.ReplaceAll(example, " KEY", " own:1"), strings.ReplaceAll(example, " KEY", " other:1")
			for rank, role := range roleNames {
				switch reply := runLast(role, own); {
				case rank >= requiredRank:
					require.NotRegexp(t, "^(NOPERM|NOAUTH|ERR unknown|ERR wrong number)", reply, "%s: %s", role, own)
				case role == "none":
					require.Regexp(t, "^NOAUTH", reply, own)
				default:
					require.Regexp(t, "^NOPERM", reply, "%s: %s", role, own)
				}
				if role != "none" && other != example {
					require.Regexp(t, "^NOPERM", runLast(role, other), "%s: %s", role, other)
					require.Regexp(t, "^EXECABORT", runLast(role, "MULTI", other, "EXEC"), "%s: %s", role, other)
					require.Regexp(t, "^(NOPERM|CROSSSLOT)", runLast(role, strings.Replace(other, "other:", "own:", strings.Count(other, "other:")-1)), "%s: %s", role, other)
				}
			}
		}
	}
	for _, listed := range commandList {
		assert.True(t, isDecided[listed.name], "permittedCommands lacks %s", listed.name)
		delete(isDecided, listed.name)
	}
	require.Empty(t, isDecided)
}

func TestUserListsOnlyItsKeysAndUsesOnlyItsLeases(t *testing.T) {
	policy, _ := accesstest.FollowUsers(t, accesstest.FormatUser("all", "admin", `""`)+accesstest.FormatUser("some", "write", `"a:", "c:"`))
	server := startSingleNode(t, conn.Config{Access: policy})
	all, some := connectUser(t, server, "all"), connectUser(t, server, "some")
	for _, key := range []string{"a", "a:1", "b:1", "c:1"} {
		all.RequireReply("SET "+key+" 1", resptest.OKReply)
	}

	all.RequireReply("DBSIZE", int64(4))
	some.RequireReply("DBSIZE", int64(2))
	require.ElementsMatch(t, []any{"a:1", "c:1"}, some.CallCommand("KEYS *"))
	require.Equal(t, []any{"a:1"}, some.CallCommand("KEYS a*"))
	require.Empty(t, some.CallCommand("KEYS b*"))
	var scanned []any
	for cursor := ""; cursor != "0"; {
		page := some.CallCommand("SCAN " + max(cursor, "0") + " TYPE string").([]any)
		cursor, scanned = page[0].(string), append(scanned, page[1].([]any)...)
	}
	require.ElementsMatch(t, []any{"a:1", "c:1"}, scanned)
	all.RequireReply("HSET b:2 field 1", int64(1))
	require.Empty(t, some.CallCommand("SCAN 0 FIELD field 1").([]any)[1], "a filter reveals no key of another user")

	leaseID := all.CallForString("ROAM.LEASE 3600000")
	some.RequireError("ROAM.NOTICES "+leaseID+" 0 1", "NOLEASE")
	some.RequireError("ROAM.ACQUIRE a:1 LEASE "+leaseID, "NOLEASE")
	connectUser(t, server, "all").RequireReply("ROAM.NOTICES "+leaseID+" 0 1", []any{int64(0), []any{}})
}

func TestUsersGetOnlyTheirEventsFromEveryNode(t *testing.T) {
	policy, _ := accesstest.FollowUsers(t, accesstest.FormatUser("all", "write", `""`)+accesstest.FormatUser("a", "write", `"a:"`)+accesstest.FormatUser("b", "write", `"b:"`))
	cluster := testcluster.Start(t, testcluster.Options{})
	var servers []testServer
	expected := map[string][]string{}
	for index := range 3 {
		servers = append(servers, startServer(t, cluster, index, conn.Config{Access: policy}))
		gateway := connectUser(t, servers[index], "all")
		for _, name := range []string{"nobody", "a", "b"} {
			key := fmt.Sprintf("%s:%d", name, index)
			gateway.RequireReply(fmt.Sprintf("ROAM.RELEASE %s %s ABANDON", key, gateway.CallForString("ROAM.ACQUIRE "+key+" ONLOSS will")), resptest.OKReply)
			expected[name] = append(expected[name], key)
		}
	}
	for _, name := range []string{"a", "b"} {
		subscriber, missing := connectUser(t, servers[0], name), slices.Clone(expected[name])
		for attemptCount := 0; len(missing) > 0; attemptCount++ {
			require.Less(t, attemptCount, 60, "no events for %q", missing)
			events, _ := subscriber.CallCommand("ROAM.EVENTS 1000").([]any) // A busy machine can isolate the node for a moment.
			for _, event := range events {
				require.Contains(t, expected[name], event.([]any)[0])
				missing = slices.DeleteFunc(missing, func(key string) bool { return key == event.([]any)[0] })
			}
		}
	}
}

func TestReloadReachesOpenConnections(t *testing.T) {
	policy, path := accesstest.FollowUsers(t, accesstest.FormatUser("raised", "read", `"a:"`)+accesstest.FormatUser("narrowed", "write", `"a:", "b:"`)+accesstest.FormatUser("removed", "write", `""`))
	server := startSingleNode(t, conn.Config{Access: policy})
	raised, narrowed, removed := connectUser(t, server, "raised"), connectUser(t, server, "narrowed"), connectUser(t, server, "removed")
	switched := connectUser(t, server, "removed")
	switched.RequireReply("AUTH raised raised-password", resptest.OKReply)
	leaseID := narrowed.CallForString("ROAM.LEASE 3600000")
	narrowed.CallForString("ROAM.ACQUIRE b:1 LEASE " + leaseID)
	narrowed.RequireReply("MULTI", resptest.OKReply)

	require.NoError(t, os.WriteFile(path+".new", []byte(accesstest.FormatUser("raised", "write", `"a:", "b:"`)+accesstest.FormatUser("narrowed", "write", `"a:"`)), 0o600))
	require.NoError(t, os.Rename(path+".new", path))

	removed.RequireClosed()
	narrowed.RequireClosed()
	raised.RequireReply("SET b:2 1", resptest.OKReply)
	switched.RequireReply("GET b:2", "1")
	narrowed = connectUser(t, server, "narrowed")
	narrowed.RequireError("GET b:2", "NOPERM")
	narrowed.RequireError("ROAM.NOTICES "+leaseID+" 0 1", "NOLEASE")
	require.Eventually(t, func() bool { return server.leases.leaseCount.Load() == 0 }, testcluster.Timeout, testcluster.Timeout/1000)
}

package command

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// listSlowCommands returns the arguments of each entry, joined by spaces.
func listSlowCommands(client *resptest.Client) (commands []string) {
	for _, entry := range client.CallCommand("SLOWLOG GET -1").([]any) {
		commands = append(commands, strings.TrimSpace(fmt.Sprintln(entry.([]any)[3].([]any)...)))
	}
	return commands
}

func TestSlowLogHasCommandClientAndStages(t *testing.T) {
	server := startServer(t, testcluster.Start(t, testcluster.Options{}), 0, conn.Config{SlowLogThreshold: time.Nanosecond})
	client, startedAt := resptest.ConnectClient(t, server), time.Now()
	client.RequireReply("CLIENT SETNAME gateway", resptest.OKReply)
	client.CallCommand("HSET a field secret")
	client.CallForString("ROAM.ACQUIRE b")
	client.RequireReply("SET b secret", resptest.OKReply)
	client.RunTransaction("SET b secret", "APPEND b secret")
	client.CallCommand("ROAM.EVENTS 1")
	client.CallCommand("KEYS secret")
	client.RequireError("ROAM.FENCED 1 SET "+strings.Repeat("k", maxSlowLogKeyBytes+5)+" secret", "FENCED")

	commands := listSlowCommands(client)
	expected := []string{
		`^SET k{128}\.\.\. \(5 more bytes\) \.\.\. \(1 more arguments\) \(.* failed\)$`,
		`^KEYS \.\.\. \(1 more arguments\) \(run=\d+us\)$`,
		`^EXEC b \(.*commit=\d+us`,
		`^SET b \.\.\. \(1 more arguments\) \(.*commit=\d+us`,
		`^ROAM.ACQUIRE b \(.*(lookup|load)=\d+us.* commit=\d+us`,
		`^HSET a \.\.\. \(2 more arguments\) \(.*(lookup|load)=\d+us`,
	}
	require.Len(t, commands, len(expected))
	for index, pattern := range expected {
		require.Regexp(t, pattern, commands[index])
	}
	newest := client.CallCommand("SLOWLOG GET 1").([]any)
	require.Len(t, newest, 1)
	entry := newest[0].([]any)
	require.Equal(t, []any{int64(5), entry[1], entry[2], entry[3], client.LocalAddr().String(), "gateway"}, entry)
	require.InDelta(t, startedAt.Unix(), entry[1], time.Since(startedAt).Seconds()+1)
	require.LessOrEqual(t, entry[2], time.Since(startedAt).Microseconds())
	client.RequireReply("SLOWLOG GET 0", []any{})
	for _, line := range []string{"SLOWLOG GET -2", "SLOWLOG GET a", "SLOWLOG LEN 1", "SLOWLOG OTHER"} {
		client.RequireError(line, "ERR")
	}
}

func TestSlowLogIsBoundedAndOmitsFastCommands(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	for threshold, expectedCount := range map[time.Duration]int64{time.Nanosecond: maxSlowLogEntries, time.Hour: 0} {
		client := resptest.ConnectClient(t, startServer(t, cluster, 0, conn.Config{SlowLogThreshold: threshold}))
		var commands []string
		for index := range maxSlowLogEntries + 10 {
			commands = append(commands, "SET "+strconv.Itoa(index)+" 1")
		}
		client.SendCommands(append(commands, "SLOWLOG LEN")...)

		require.Equal(t, expectedCount, client.ReceiveElements(int64(len(commands) + 1))[len(commands)])
		require.Len(t, client.CallCommand("SLOWLOG GET"), int(min(expectedCount, defaultSlowLogCount)))
		client.RequireReply("SLOWLOG RESET", resptest.OKReply)
		client.RequireReply("SLOWLOG LEN", int64(0))
	}
}

func TestSlowLogShowsUserOnlyItsKeys(t *testing.T) {
	policy, _ := accesstest.FollowUsers(t, accesstest.FormatUser("all", "admin", `""`)+accesstest.FormatUser("some", "admin", `"a:"`))
	server := startSingleNode(t, conn.Config{Access: policy, SlowLogThreshold: time.Nanosecond})
	all, some := connectUser(t, server, "all"), connectUser(t, server, "some")
	all.RequireReply("SET a:1 1", resptest.OKReply)
	all.RequireReply("SET b:1 1", resptest.OKReply)
	all.CallCommand("KEYS *")
	some.CallCommand("DBSIZE")

	require.Regexp(t, `^DBSIZE \(\S+ user=some\)\nSET a:1 .* user=all\)$`, strings.Join(listSlowCommands(some), "\n"))
	some.RequireReply("SLOWLOG LEN", int64(2))
	all.RequireReply("SLOWLOG LEN", int64(4))
	some.RequireReply("SLOWLOG RESET", resptest.OKReply)
	require.Regexp(t, `^KEYS .*\nSET b:1 .*$`, strings.Join(listSlowCommands(all), "\n"))
}

// slowBarrierStore confirms a read only after a round that takes a millisecond.
type slowBarrierStore struct {
	Store
	hasJoined bool
}

func (*slowBarrierStore) ReadLocal(string) (record.Record, bool) { return "", false }

func (s *slowBarrierStore) ReadConfirmed(string, uint64, node.ReadTicket) (record.Record, bool) {
	return "", s.hasJoined
}

func (s *slowBarrierStore) JoinReadRound(string, uint64, node.ReadTicket, []string) node.ReadRound {
	round := make(chan struct{})
	s.hasJoined = true
	time.AfterFunc(time.Millisecond, func() { close(round) })
	return round
}

func TestSlowLogHasReadThatWaitedForBarrier(t *testing.T) {
	store := &slowBarrierStore{Store: testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)}
	client := resptest.ConnectClient(t, serveStore(t, store, conn.Config{SlowLogThreshold: time.Nanosecond}))
	client.RequireReply("GET a", nil)

	require.Regexp(t, `^GET a \((barrier|run)=\d+us\)$`, strings.Join(listSlowCommands(client), "\n"))
}

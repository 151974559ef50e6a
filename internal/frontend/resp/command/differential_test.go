package command

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// Templates of commands. A word in angle brackets is replaced by one of its
// alternatives, which may be several words or none.
var (
	recordTemplates = []string{
		"GET <key>", "MGET <key>", "STRLEN <key>", "GETRANGE <key> <index> <index>", "SET <key> <value>",
		"SET <key> <value> <set> <set> <set>", "SETNX <key> <value>", "SETEX <key> <duration> <value>",
		"PSETEX <key> <duration> <value>", "MSET <key> <value>", "MSETNX <key> <value>", "GETSET <key> <value>",
		"GETDEL <key>", "GETEX <key> <getex> <getex>", "DELIFEQ <key> <value>", "APPEND <key> <value>",
		"SETRANGE <key> <index> <value>", "INCR <key>", "DECR <key>", "INCRBY <key> <value>", "DECRBY <key> <value>",
		"DEL <key>", "UNLINK <key>", "EXISTS <key>", "TOUCH <key>", "TYPE <key>", "PERSIST <key>",
		"DEL <key> <key>", "UNLINK <key> <key>", "EXISTS <key> <key> <key>", "TOUCH <key> <key>", "MGET <key> <key>",
		"MSET <key> <value> <key> <value>", "MSETNX <key> <value> <key> <value>", "MSET <key> <value> other",
		"EXPIRE <key> <duration> <condition> <condition>", "PEXPIRE <key> <duration> <condition>",
		"EXPIREAT <key> <seconds> <condition>", "PEXPIREAT <key> <milliseconds> <condition>",
		"HSET <key> <field> <value>", "HSET <key> <field> <value> <field> <value> <field> <value>",
		"HSET <key> <field> <value> <field>", "HMSET <key> <field> <value>", "HSETNX <key> <field> <value>",
		"HGET <key> <field>", "HMGET <key> <field> <field>", "HGETALL <key>", "HKEYS <key>", "HVALS <key>", "HLEN <key>",
		"HEXISTS <key> <field>", "HSTRLEN <key> <field>", "HDEL <key> <field> <field>", "HINCRBY <key> <field> <value>",
		"HSCAN <key> 0 <hscan> <hscan>", "PING", "PING <value>", "ECHO <value>", "SELECT 0", "get", "NOSUCH <value> <value>",
	}
	// Valkey's float precision is that of the platform's long double.
	floatTemplates = []string{"INCRBYFLOAT <key> <value>", "HINCRBYFLOAT <key> <field> <value>"}
	// The replies of these depend on the clock, and are compared approximately.
	timeTemplates = []string{"TTL <key>", "PTTL <key>", "EXPIRETIME <key>", "PEXPIRETIME <key>"}

	alternatives = map[string][]string{
		"<value>": {"0", "1", "-1", "7", "007", "+5", "-0", "1.5", "0.1", "-2.25", "3e3", ".5", "inf", "nan", "<empty>", "a", "b",
			"line\r\nbreak", "9223372036854775807", "-9223372036854775808", "9223372036854775808"},
		"<field>":        {"a", "b", "c", "ab", "a*", "<empty>"},
		"<index>":        {"0", "1", "2", "9", "-1", "-2", "-9", "x"},
		"<duration>":     {"<long>", "<long>", "<long>", "0", "-1", "x", "<extreme>"},
		"<extreme>":      {"9223372036854775807", "9223372036854775", "9223372036854776", "9223372036855", "-9223372036854775808", "-9223372036854775"},
		"<seconds>":      {"4000000000", "4000000001", "5000000000", "1", "0", "-1", "<extreme>"},
		"<milliseconds>": {"4000000000000", "4000000000499", "4000000000500", "1", "0", "<extreme>"},
		"<condition>":    {"", "", "NX", "xx", "GT", "LT", "no"},
		"<expiry>":       {"EX <duration>", "px <duration>", "EXAT <seconds>", "PXAT <milliseconds>", "EX"},
		"<set>":          {"", "", "", "NX", "xx", "GET", "KEEPTTL", "IFEQ <value>", "<expiry>", "<expiry>", "no"},
		"<getex>":        {"", "", "PERSIST", "<expiry>"},
		"<hscan>":        {"", "NOVALUES", "COUNT <index>", "MATCH <pattern>", "MATCH <pattern>"},
		"<pattern>":      {"*", "a*", "?", "*b", "[ab]", "[^a]*", "[a-c]?", `a\*`, "[a", "a**b", "[]"},
	}
)

// generator produces command sequences on one key.
type generator struct {
	*rand.Rand
	key       string
	templates []string
}

func (g *generator) expandTemplate(template string) (arguments []string) {
	for _, word := range strings.Split(template, " ") {
		switch choices := alternatives[word]; {
		case choices != nil:
			arguments = append(arguments, g.expandTemplate(choices[g.IntN(len(choices))])...)
		case word == "<key>":
			arguments = append(arguments, g.key)
		case word == "<empty>":
			arguments = append(arguments, "")
		case word == "<long>": // too long to expire, and too varied to tie under GT or LT
			arguments = append(arguments, strconv.FormatInt(1e7+g.Int64N(1e12), 10))
		case word != "":
			arguments = append(arguments, word)
		}
	}
	return arguments
}

func (g *generator) appendCommands(commands [][]string, count int, templates ...string) [][]string {
	for range count {
		commands = append(commands, g.expandTemplate(templates[g.IntN(len(templates))]))
	}
	return commands
}

func (g *generator) generateSequence(length int) (commands [][]string) {
	for len(commands) < length {
		switch g.IntN(20) {
		case 0:
			commands = g.appendCommands(commands, 1, "WATCH <key>", "WATCH <key> <key>", "UNWATCH", "EXEC", "DISCARD")
		case 1:
			commands = g.appendCommands(commands, g.IntN(2), "WATCH <key>")
			commands = g.appendCommands(commands, g.IntN(2), g.templates...)
			commands = g.appendCommands(commands, 1, "MULTI")
			commands = g.appendCommands(commands, g.IntN(5), g.templates...)
			commands = g.appendCommands(commands, g.IntN(8)/7, "MULTI", "WATCH <key>", "UNWATCH")
			commands = g.appendCommands(commands, 1, "EXEC", "EXEC", "EXEC", "DISCARD")
		case 2, 3, 4:
			commands = g.appendCommands(commands, 1, timeTemplates...)
		default:
			commands = g.appendCommands(commands, 1, g.templates...)
		}
	}
	return append(commands, []string{"UNWATCH"})
}

// startValkey starts a Valkey server and returns the path of its socket.
func startValkey(t testing.TB) string {
	t.Helper()
	path := resptest.CreateSocketPath(t)
	server := exec.Command(resptest.FindProgram(t, "valkey-server"), "--port", "0", "--unixsocket", path, "--save", "", "--dir", t.TempDir())
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		require.NoError(t, server.Process.Kill())
		require.Error(t, server.Wait())
	})
	require.Eventually(t, func() bool {
		_, err := os.Stat(path)
		return err == nil
	}, testcluster.Timeout, testcluster.PollInterval)
	return path
}

func TestRepliesMatchValkey(t *testing.T) {
	const sequenceCount, sequenceLength = 120, 200
	valkeyPath := startValkey(t)
	_, servers := startThreeNodes(t)
	templates := recordTemplates
	if runtime.GOARCH == "amd64" {
		templates = slices.Concat(templates, floatTemplates)
	}
	for seed := range uint64(sequenceCount) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			g := generator{Rand: rand.New(rand.NewPCG(seed, 0)), key: fmt.Sprint("key", seed), templates: templates}
			valkey, roamkv := resptest.DialAddress(t, "unix", valkeyPath), resptest.ConnectClient(t, servers[0])
			if seed%2 == 1 {
				valkey.CallCommand("HELLO 3")
				roamkv.CallCommand("HELLO 3")
			}
			if seed%3 == 0 { // a handle elsewhere makes every command a forwarded one
				resptest.ConnectClient(t, servers[1]).CallForString("ROAM.ACQUIRE " + g.key)
			}
			commands := g.generateSequence(sequenceLength)
			for batch := range slices.Chunk(commands, 1+g.IntN(40)) {
				compareBatch(t, valkey, roamkv, batch)
			}
		})
	}
}

// compareBatch sends commands to both servers as one pipeline.
func compareBatch(t *testing.T, valkey, roamkv *resptest.Client, commands [][]string) {
	var encoded string
	for _, arguments := range commands {
		encoded += resptest.EncodeCommand(arguments...)
	}
	valkey.SendRaw(encoded)
	roamkv.SendRaw(encoded)
	for index, arguments := range commands {
		expected, actual := valkey.ReceiveReply(), roamkv.ReceiveReply()
		if number, _ := expected.(int64); number > 0 && slices.Contains(timeTemplates, arguments[0]+" <key>") {
			require.InDelta(t, expected, actual, float64(testcluster.Timeout.Milliseconds()), "%q", commands[:index+1])
		} else {
			require.Equal(t, expected, actual, "%q", commands[max(index-7, 0):index+1])
		}
	}
}

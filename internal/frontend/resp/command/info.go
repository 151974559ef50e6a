package command

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
)

// compatibleRedisVersion is what clients that check for features are told.
const compatibleRedisVersion = "7.2.4"

var serverCommands = []*command{
	{name: "info", arity: -1, run: (*client).runInfo},
	{name: "command", arity: -1, answer: answerCommand},
	{name: "config", arity: -2, answer: answerConfig},
	{name: "slowlog", arity: -2, run: (*client).runSlowLog},
	{name: "time", arity: 1, answer: answerTime},
}

type infoSection struct{ name, body string }

func (s *Service) listInfoSections() []infoSection {
	stats, drainingFlag := s.server.Stats(), 0
	if s.node.IsDraining() {
		drainingFlag = 1
	}
	return []infoSection{
		{"Server", fmt.Sprintf("redis_version:%s\nserver_name:roamkv\nroamkv_version:%s\nroamkv_node:%s\nroamkv_draining:%d\n"+
			"redis_mode:standalone\nprocess_id:%d\nuptime_in_seconds:%d\n",
			compatibleRedisVersion, s.config.Version, s.node.Name(), drainingFlag, os.Getpid(), time.Since(s.startedAt)/time.Second)},
		{"Clients", fmt.Sprintf("connected_clients:%d\nmaxclients:%d\n", stats.OpenConnections, s.config.MaxConnections)},
		{"Memory", "maxmemory_policy:noeviction\n"},
		{"Persistence", "loading:0\n"},
		{"Stats", fmt.Sprintf("total_connections_received:%d\ntotal_commands_processed:%d\nrejected_connections:%d\n",
			stats.AcceptedConnections, stats.Commands, stats.RefusedConnections)},
		{"Replication", "role:master\n"},
		// Any node answers for any key, so clients must not use Redis Cluster routing.
		{"Cluster", "cluster_enabled:0\n"},
	}
}

func (c *client) runInfo(names []string, _ requestOptions) error {
	isRequested := func(name string) bool {
		return slices.ContainsFunc(names, func(requested string) bool { return strings.EqualFold(requested, name) })
	}
	includesAll := len(names) == 0 || slices.ContainsFunc([]string{"all", "default", "everything"}, isRequested)
	var texts []string
	for _, section := range c.service.listInfoSections() {
		if includesAll || isRequested(section.name) {
			texts = append(texts, "# "+section.name+"\n"+section.body)
		}
	}
	c.GetWriter().WriteText(strings.ReplaceAll(strings.Join(texts, "\n"), "\n", codec.LineEnd))
	return nil
}

func answerCommand(_ *client, w *codec.Writer, arguments []string) {
	subcommand, names := "INFO", arguments
	if len(arguments) > 0 {
		subcommand, names = strings.ToUpper(arguments[0]), arguments[1:]
	}
	switch {
	case subcommand == "COUNT" && len(names) == 0:
		w.WriteInteger(int64(len(commandList)))
	case subcommand == "LIST" && len(names) == 0:
		w.WriteArrayHeader(len(commandList))
		for _, listed := range commandList {
			w.WriteBulk(listed.name)
		}
	case subcommand == "INFO" && len(names) == 0:
		w.WriteArrayHeader(len(commandList))
		for _, listed := range commandList {
			writeCommandInfo(w, listed)
		}
	case subcommand == "INFO":
		w.WriteArrayHeader(len(names))
		for _, name := range names {
			writeCommandInfo(w, findCommand(name))
		}
	default: // including DOCS, for which redis-cli then uses its built-in help
		w.WriteError(newSubcommandError("COMMAND", subcommand))
	}
}

// writeCommandInfo writes the name, arity, flags and key positions of a command,
// followed by its ACL categories, tips, key specifications and subcommands, all empty.
func writeCommandInfo(w *codec.Writer, described *command) {
	if described == nil {
		w.WriteNull('$')
		return
	}
	isKeyed := described.isKeyed()
	w.WriteArrayHeader(10)
	w.WriteIntegerPair(described.name, int64(described.arity))
	switch {
	case described.hasFlag(isWrite):
		w.WriteArrayHeader(1)
		w.WriteStatus("write")
	case isKeyed:
		w.WriteArrayHeader(1)
		w.WriteStatus("readonly")
	default:
		w.WriteArrayHeader(0)
	}
	for range 3 {
		w.WriteFlag(isKeyed)
	}
	for range 4 {
		w.WriteArrayHeader(0)
	}
}

// answerConfig answers CONFIG GET, which tools send at start, with no parameters.
func answerConfig(_ *client, w *codec.Writer, arguments []string) {
	if strings.EqualFold(arguments[0], "GET") && len(arguments) > 1 {
		w.WriteMapHeader(0)
	} else {
		w.WriteError(newSubcommandError("CONFIG", arguments[0]))
	}
}

func answerTime(c *client, w *codec.Writer, _ []string) {
	now, err := c.WaitForClusterTime()
	if err != nil {
		w.WriteError(err)
		return
	}
	w.WriteBulkArray(strconv.FormatInt(now.Unix(), 10), strconv.Itoa(now.Nanosecond()/1000))
}

package command

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/model/clientapi"
)

const (
	maxSlowLogEntries   = 1024
	maxSlowLogKeyBytes  = 128
	defaultSlowLogCount = 10
)

var stageNames = [clientapi.StageCount]string{
	clientapi.StageSubmission: "submission", clientapi.StageAdmission: "admission", clientapi.StageLookup: "lookup",
	clientapi.StageLoad: "load", clientapi.StageCommit: "commit", clientapi.StageReturn: "reply",
}

// slowLog has the latest slow commands of a server. Adding one with a short key allocates nothing, since under overload most are slow.
type slowLog struct {
	mutex   sync.Mutex
	entries [maxSlowLogEntries]slowEntry
	nextID  int64
}

type slowEntry struct {
	conn.SlowCommand
	id int64
	// user is nil in an unused entry.
	user            *access.User
	address         net.Addr
	clientName      string
	omittedKeyBytes int
}

// isVisibleTo shows a user with prefixes the commands on its keys, and its own commands without a key.
// Of a truncated key, the rest cannot take it out of a scope that contains its start.
func (e *slowEntry) isVisibleTo(user *access.User) bool {
	if e.user == nil {
		return false
	}
	if e.HasKey {
		return user.GetScope().ContainsKey(e.Key)
	}
	return user.GetScope() == clientapi.AllKeys || e.user == user
}

func (l *slowLog) addEntry(entry *slowEntry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry.id = l.nextID
	l.entries[l.nextID%maxSlowLogEntries] = *entry
	l.nextID++
}

// visitEntries passes the entries that user may see to visit, newest first and under the lock.
func (l *slowLog) visitEntries(user *access.User, visit func(*slowEntry)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id := l.nextID - 1; id >= max(0, l.nextID-maxSlowLogEntries); id-- {
		if entry := &l.entries[id%maxSlowLogEntries]; entry.isVisibleTo(user) {
			visit(entry)
		}
	}
}

// RecordSlowCommand keeps slow.Key, which must not alias the input.
func (c *client) RecordSlowCommand(slow conn.SlowCommand) {
	entry := slowEntry{SlowCommand: slow, user: c.GetUser(), clientName: c.name}
	if entry.address, _ = c.GetAddresses(); len(slow.Key) > maxSlowLogKeyBytes {
		entry.Key, entry.omittedKeyBytes = strings.Clone(slow.Key[:maxSlowLogKeyBytes]), len(slow.Key)-maxSlowLogKeyBytes
	}
	c.service.slowLog.addEntry(&entry)
}

// reportIfReadWasSlow is for a read that is answered without a call.
func (c *client) reportIfReadWasSlow(key string) {
	if duration := c.Running.BarrierWait; duration >= c.service.config.SlowLogThreshold {
		c.RecordSlowCommand(conn.SlowCommand{CommandSummary: c.Running, Key: strings.Clone(key), HasKey: true, EndedAt: time.Now(), Duration: duration})
	}
}

// runSlowLog runs: SLOWLOG GET [count] | LEN | RESET
func (c *client) runSlowLog(arguments []string, _ requestOptions) error {
	if !c.IsUnordered() {
		c.WaitUntilIdle() // The reply covers the earlier commands of a pipeline.
	}
	switch log, subcommand := &c.service.slowLog, strings.ToUpper(arguments[0]); {
	case subcommand == "GET" && len(arguments) <= 2:
		return c.writeSlowLog(arguments[1:])
	case subcommand == "LEN" && len(arguments) == 1:
		var count int64
		log.visitEntries(c.GetUser(), func(*slowEntry) { count++ })
		c.GetWriter().WriteInteger(count)
	case subcommand == "RESET" && len(arguments) == 1:
		if c.GetRole() < access.RoleAdmin {
			return c.newPermissionError("slowlog|reset")
		}
		log.visitEntries(c.GetUser(), func(entry *slowEntry) { *entry = slowEntry{} })
		c.GetWriter().WriteOK()
	default:
		return newSubcommandError("SLOWLOG", arguments[0])
	}
	return nil
}

func (c *client) writeSlowLog(arguments []string) (err error) {
	maxCount := int64(defaultSlowLogCount)
	if len(arguments) > 0 {
		if maxCount, err = parseInteger(arguments[0]); err != nil || maxCount < -1 {
			return codec.Error("ERR count should be greater than or equal to -1")
		}
	}
	if err := c.CheckOutput(); err != nil {
		return err
	}
	var entries []slowEntry
	c.service.slowLog.visitEntries(c.GetUser(), func(entry *slowEntry) {
		if int64(len(entries)) != maxCount {
			entries = append(entries, *entry)
		}
	})
	w := c.GetWriter()
	w.WriteArrayHeader(len(entries))
	for index := range entries {
		entry := &entries[index]
		w.WriteArrayHeader(6)
		w.WriteInteger(entry.id)
		w.WriteInteger(entry.EndedAt.Unix())
		w.WriteInteger(entry.Duration.Microseconds())
		w.WriteBulkArray(entry.listArguments()...)
		w.WriteBulk(entry.address.String())
		w.WriteBulk(entry.clientName)
	}
	return nil
}

// listArguments ends with the stages, because client libraries expect exactly six elements in an entry.
func (e *slowEntry) listArguments() []string {
	arguments, omittedCount := []string{strings.ToUpper(e.Name)}, e.ArgumentCount
	if e.HasKey {
		if arguments, omittedCount = append(arguments, e.Key), omittedCount-1; e.omittedKeyBytes > 0 {
			arguments[1] += fmt.Sprintf("... (%d more bytes)", e.omittedKeyBytes)
		}
	}
	if omittedCount > 0 {
		arguments = append(arguments, fmt.Sprintf("... (%d more arguments)", omittedCount))
	}
	return append(arguments, "("+strings.Join(e.listDetails(), " ")+")")
}

func (e *slowEntry) listDetails() (details []string) {
	names := slices.Concat([]string{"barrier"}, stageNames[:])
	for index, duration := range slices.Concat([]time.Duration{e.BarrierWait}, e.Stages[:]) {
		if duration >= time.Microsecond {
			details = append(details, fmt.Sprintf("%s=%dus", names[index], duration.Microseconds()))
		}
	}
	if len(details) == 0 {
		details = append(details, fmt.Sprintf("run=%dus", e.Duration.Microseconds()))
	}
	if name := e.user.GetName(); name != "" {
		details = append(details, "user="+name)
	}
	if e.HasFailed {
		details = append(details, "failed")
	}
	return details
}

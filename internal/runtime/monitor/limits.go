package monitor

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

const (
	// nearLimitPercent stands in for the limit of a queue of bytes, which never quite fills.
	nearLimitPercent = 90

	// keyEffect precedes a quoted key, at the end of the only cause of a problem that names one.
	keyEffect = "refuses updates of "

	slowDiskRepair   = "use a faster disk, or add nodes"
	subscriberRepair = "run a subscriber that acknowledges its events, on more nodes if one cannot keep up"
)

// Limit is one bounded queue or resource. Each has a metric, and a problem while it is reached.
type Limit struct {
	Name string
	clientapi.Usage
	// Effect is what the node does at the limit. It is empty if another problem says that.
	Effect, Repair string
}

// KeyUsage is the use of a limit that applies to each key.
type KeyUsage struct {
	Key string
	clientapi.Usage
}

// ListLimits returns the limits of the node, without those of its listeners.
func (s *Stats) ListLimits() []Limit {
	link := s.Transport.LongestQueue
	return []Limit{
		{"record_memory_bytes", s.Ownership.Memory, "", ""},
		{"home_queue_bytes", s.Ownership.HomeQueue, "refuses lookups", "look for a hot key or a slow node"},
		{"waiting_updates", s.WaitingUpdates.Usage, keyEffect + strconv.Quote(s.WaitingUpdates.Key), "use changes, which share commits, instead of Update"},
		{"owner_log_bytes", s.OwnerLogBytes, "writes to the voters directly", "look for slow voters and unavailable partitions"},
		{"scans", s.Replication.Scans, "refuses scans", "run fewer scans at once"},
		{"unsynced_bytes", clientapi.NewUsage(s.Storage.UnsyncedBytes, s.Storage.MaxUnsyncedBytes), "stores no copies", slowDiskRepair},
		{"unsynced_writes", s.Replication.Acknowledgements, "stores no copies", slowDiskRepair},
		{"record_reads", s.Replication.Loads, "ignores loads", slowDiskRepair},
		{"page_reads", s.Replication.Pages, "ignores scans and copies", slowDiskRepair},
		{"peer_queue_bytes", clientapi.NewUsage(s.Transport.QueuedBytes, s.Transport.MaxQueuedBytes), "drops messages", "check the network"},
		{"link_queue_bytes", clientapi.NewUsage(link.Bytes, link.MaxBytes), "drops messages to " + link.Address, "check that node, and the network to it"},
		{"deferred_frame_bytes", s.DeferredBytes, "drops messages that need a newer map", "check the network to the coordinators"},
		{"queued_events", s.QueuedEvents, "delays events", subscriberRepair},
		{"event_acknowledgements", s.EventAcknowledgements, "refuses acknowledgements", subscriberRepair},
	}
}

// RedactKeys returns a copy of problems that names no key outside scope.
func RedactKeys(problems []Problem, scope clientapi.KeyScope) []Problem {
	redacted := slices.Clone(problems)
	for index, problem := range problems {
		if start, quoted, hasKey := strings.Cut(problem.Cause, keyEffect); hasKey {
			if key, err := strconv.Unquote(quoted); err != nil || !scope.ContainsKey(key) {
				redacted[index].Cause = start + keyEffect + "another user's key"
			}
		}
	}
	return redacted
}

// ListLimitProblems returns a warning for each limit that is near, and a critical problem for each that is reached.
func ListLimitProblems(limits []Limit) (problems []Problem) {
	for _, limit := range limits {
		if limit.Effect == "" || limit.Used == 0 || limit.Used < limit.Limit-limit.Limit/100*(100-nearLimitPercent) {
			continue
		}
		isReached, format := limit.Used >= limit.Limit, "it is near its limit of %d %s, at which it %s"
		if isReached {
			format = "it is at its limit of %d %s, so it %s"
		}
		problems = append(problems, Problem{IsCritical: isReached, Cause: fmt.Sprintf(format, limit.Limit, limit.Name, limit.Effect), Repair: limit.Repair})
	}
	return problems
}

// ListProblems returns the problems of the node that only its statistics show.
func (s *Stats) ListProblems() []Problem {
	problems := ListLimitProblems(s.ListLimits())
	if s.Ownership.IsAtMemoryLimit {
		problems = append(problems, Problem{
			IsCritical: true, Cause: "its records have reached max_memory_bytes, so it refuses new ones",
			Repair: "restart it with a higher --max-memory-bytes, or add nodes",
		})
	}
	if address := s.Transport.BulkFallbackAddress; address != "" {
		problems = append(problems, Problem{
			Cause:  fmt.Sprintf("it cannot open new connections to %s, so copies and scans share a connection with requests", address),
			Repair: "check the firewall between the two nodes, and the name server",
		})
	}
	if s.Ownership.Events.Overdue > 0 {
		problems = append(problems, Problem{Cause: "events are not being acknowledged, and are dropped after an hour", Repair: subscriberRepair})
	}
	return problems
}

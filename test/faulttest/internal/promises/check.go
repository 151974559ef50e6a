package promises

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Promise names a statement of docs/guarantees.md, docs/go.md or docs/redis.md.
type Promise string

const (
	noLostWrite      Promise = "P1: an acknowledged write is kept"
	oneOwner         Promise = "P2: an earlier handle neither reads nor writes"
	linearizable     Promise = "P3, P4: operations are linearizable"
	movable          Promise = "P5: every record moves after the faults"
	truthfulError    Promise = "an error says whether a write was applied"
	timelyReturn     Promise = "a call returns at its deadline"
	risingToken      Promise = "a token rises with every acquire"
	handleLasts      Promise = "a handle ends only for a listed cause"
	endIsFinal       Promise = "an ended handle or token never works again"
	conditionHolds   Promise = "a conditional acquire needs the latest token"
	generationHolds  Promise = "an acquire below the generation fails"
	tokenLasts       Promise = "a token continues within its grace period"
	appliedOnce      Promise = "a request id applies once, with one result"
	reuseRejected    Promise = "another command with a request id is rejected"
	eventHasCause    Promise = "an event follows a lost holder and its grace period"
	eventArrives     Promise = "a lost holder causes an event"
	changeNotified   Promise = "a notice follows the last write by key"
	endNotified      Promise = "a notice reports the end of a handle"
	isolationShown   Promise = "a node that is cut off says so"
	queueKept        Promise = "a queue keeps its entries and their numbers"
	cursorChecked    Promise = "a cursor gets its entries, its gap or a reset"
	noEarlyExpiry    Promise = "a record lasts until its expiry or idle timeout"
	noLateExpiry     Promise = "a deleted or expired record is gone for all"
	lockIsExclusive  Promise = "a lock has one holder"
	scanIsComplete   Promise = "a scan has each key once, in a current state"
	backupIsComplete Promise = "a backup has every earlier write"
)

// Promises lists all that Check checks.
var Promises = []Promise{
	noLostWrite, oneOwner, linearizable, movable, truthfulError, timelyReturn, risingToken, handleLasts, endIsFinal, conditionHolds,
	generationHolds, tokenLasts, appliedOnce, reuseRejected, eventHasCause, eventArrives, changeNotified, endNotified, isolationShown,
	queueKept, cursorChecked, noEarlyExpiry, noLateExpiry, lockIsExclusive, scanIsComplete, backupIsComplete,
}

// Violation is a broken promise, with the calls that show it.
type Violation struct {
	Promise  Promise
	Key      string
	evidence []*call
}

func (v Violation) String() string {
	return fmt.Sprintf("%q is violated on key %s by %v", v.Promise, v.Key, v.evidence)
}

// Report is the result of a check.
type Report struct {
	// CheckCounts says how often each promise was put to the test.
	CheckCounts map[Promise]int
	// CallCounts counts the calls by outcome.
	CallCounts map[Outcome]int
	Violations []Violation
	checker    *checker
}

// WriteEvidence writes the faults and all calls on the key of violation to a file in directory.
func (r *Report) WriteEvidence(violation Violation, directory string) (path string, err error) {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	for _, f := range r.checker.faults {
		_ = encoder.Encode(f) // A Builder does not fail.
	}
	for _, c := range r.checker.callsByKey[violation.Key] {
		_ = encoder.Encode(c)
	}
	path = filepath.Join(directory, strings.ReplaceAll(violation.Key, "/", "-")+".json")
	return path, os.WriteFile(path, []byte(text.String()), 0o600)
}

type checker struct {
	*history
	report *Report
	// callsByKey is sorted by Start. It also has the part of each scan and poll that concerns a key.
	callsByKey map[string][]*call
}

func newChecker(h *history) *checker {
	k := &checker{history: h, callsByKey: map[string][]*call{}}
	k.report = &Report{CheckCounts: map[Promise]int{}, CallCounts: map[Outcome]int{}, checker: k}
	for _, c := range h.calls {
		if c.Action != scan && c.Action != backUp && c.Key != "" {
			k.callsByKey[c.Key] = append(k.callsByKey[c.Key], c)
		}
		for index, notice := range c.Notices {
			part := *c
			part.Key, part.Notices = notice.Key, c.Notices[index:index+1]
			k.callsByKey[part.Key] = append(k.callsByKey[part.Key], &part)
		}
	}
	return k
}

func (k *checker) expect(promise Promise, isKept bool, evidence ...*call) {
	if k.report.CheckCounts[promise]++; !isKept {
		k.report.Violations = append(k.report.Violations, Violation{promise, evidence[0].Key, slices.Clone(evidence)})
	}
}

func checkHistory(h *history) *Report {
	k := newChecker(h)
	var scannedKeys []string
	for key := range k.callsByKey {
		if kind := getKeyKind(key); kind == sessionKey || kind == lifetimeKey {
			scannedKeys = append(scannedKeys, key)
		}
	}
	slices.Sort(scannedKeys)
	for _, c := range h.calls {
		k.checkCall(c)
		if (c.Action == scan || c.Action == backUp) && c.isOK() {
			k.splitScan(c, scannedKeys)
		}
	}
	for key, calls := range k.callsByKey {
		slices.SortFunc(calls, func(a, b *call) int { return cmp.Compare(a.Start, b.Start) })
		switch getKeyKind(key) {
		case sessionKey:
			k.checkWrites(calls)
			s := k.newSession(key)
			for _, check := range []func(*session){k.checkAcquires, k.checkHandles, k.checkEvents, k.checkEventArrival, k.checkNotices} {
				check(s)
			}
		case queueKey:
			k.checkQueue(calls)
		case lifetimeKey:
			k.checkLifetime(calls)
		case lockKey:
			k.checkLock(calls)
		}
	}
	return k.report
}

// checkCall checks what needs no other call.
func (k *checker) checkCall(c *call) {
	// A node is isolated after 3 s. Both times have slack for a busy machine.
	const maxLateness, maxTimeToIsolation = time.Second, 4500 * time.Millisecond
	k.report.CallCounts[c.Outcome]++
	if c.Outcome == unexpected {
		k.expect(truthfulError, false, c)
	}
	if c.Elapsed > 0 && c.isRetryable() && c.Action != scan && !k.hasFault(c.ProcessName, c.Start, c.End, Stall) {
		k.expect(timelyReturn, c.Elapsed <= cmp.Or(c.Timeout, k.timeout)+maxLateness, c)
	}
	if c.Action != pollEvents && c.Action != pollNotices {
		return
	}
	for _, f := range k.faults {
		if f.Kind == Isolation && f.ProcessNames[0] == c.ProcessName && c.Start > f.Start+maxTimeToIsolation && c.End < f.RepairedAt &&
			!k.hasFault(c.ProcessName, f.Start, c.End, Stall) {
			k.expect(isolationShown, !c.isOK() || len(c.Notices) > 0, c)
		}
	}
}

// splitScan adds a scan or a backup to the calls of each key that it covers, as a read of that key.
func (k *checker) splitScan(c *call, sortedKeys []string) {
	records := map[string]Record{}
	for _, record := range c.Records {
		_, isDuplicate := records[record.Key]
		k.expect(getReadPromise(c, ""), !isDuplicate && k.callsByKey[record.Key] != nil && strings.HasPrefix(record.Key, c.Key), c)
		records[record.Key] = record
	}
	index, _ := slices.BinarySearch(sortedKeys, c.Key)
	for ; index < len(sortedKeys) && strings.HasPrefix(sortedKeys[index], c.Key); index++ {
		part := *c
		record, isFound := records[sortedKeys[index]]
		part.Key, part.Records, part.Entries = sortedKeys[index], nil, record.Entries
		if part.LacksEntries = isFound && record.Entries == nil; part.LacksEntries {
			part.Entries = []Entry{{}}
		}
		k.callsByKey[part.Key] = append(k.callsByKey[part.Key], &part)
	}
}

func isRead(c *call) bool {
	return c.isOK() && (c.Action == read || c.Action == scan || c.Action == backUp)
}

// getReadPromise returns the promise of a scan or a backup, or else otherwise.
func getReadPromise(c *call, otherwise Promise) Promise {
	switch c.Action {
	case scan:
		return scanIsComplete
	case backUp:
		return backupIsComplete
	}
	return otherwise
}

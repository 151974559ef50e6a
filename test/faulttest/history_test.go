package faulttest

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

const timeFormat = "15:04:05.000000"

// operation is one call as its client saw it. All attempts under one request id
// form one operation.
type operation struct {
	Node                 string
	Request              call.Request
	Reply                call.Reply
	CalledAt, ReturnedAt time.Time
	// process is the one that answered, if it was not draining, or nil.
	process *process
}

// isIndeterminate reports whether the operation may take effect at any time
// after its call, or never.
func (o *operation) isIndeterminate() bool {
	return o.Reply.Outcome == call.Unknown
}

// isRelevant is false for operations that can have no effect and return nothing.
// If a refused write took effect after all, later replies contradict the model.
func (o *operation) isRelevant() bool {
	switch action := o.Request.Action; {
	case !o.Reply.IsRetryable():
		return true
	case action == call.Get, action == call.Release, action == call.Acquire && o.Request.Generation == 0:
		return false
	case action == call.AcquireAndApply && o.Request.Generation == 0:
		return o.Reply.Outcome == call.Unknown
	}
	return o.isIndeterminate()
}

func (o *operation) String() string {
	request, _ := json.Marshal(o.Request)
	reply, _ := json.Marshal(o.Reply)
	return fmt.Sprintf("%s %s %s %s %s", o.CalledAt.Format(timeFormat), o.ReturnedAt.Format(timeFormat), o.Node, request, reply)
}

// history records the operations of all clients. It is safe for concurrent use.
type history struct {
	mutex      sync.Mutex
	operations map[string][]*operation
}

func newHistory() *history { return &history{operations: map[string][]*operation{}} }

func (h *history) addOperation(o *operation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.operations[o.Request.Key] = append(h.operations[o.Request.Key], o)
}

func (h *history) listKeys() []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Sorted(maps.Keys(h.operations))
}

// findOperation returns the latest operation on key that matches, or nil.
func (h *history) findOperation(key string, matches func(*operation) bool) *operation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, o := range slices.Backward(h.operations[key]) {
		if matches(o) {
			return o
		}
	}
	return nil
}

// check requires each key's history to be linearizable, and writes those that
// are not to outputDirectory. No client may be running.
func (h *history) check(t *testing.T, outputDirectory string) {
	outcomeCounts, startedAt := map[call.Outcome]int{}, time.Now()
	for key, operations := range h.operations {
		for _, o := range operations {
			outcomeCounts[o.Reply.Outcome]++
			require.NotEqual(t, call.Invalid, o.Reply.Outcome, "%s", o)
		}
		if fenced := findFencingWithoutCause(operations); fenced != nil {
			t.Errorf("a token was fenced without a takeover, a release or the end of its process: %s", fenced)
		}
		if result, ordered := checkOperations(operations); result != porcupine.Ok {
			path := filepath.Join(outputDirectory, key+".history")
			require.NoError(t, os.WriteFile(path, formatOperations(operations, ordered), 0o600))
			t.Errorf("the linearizability check of key %q returned %s; see %s", key, result, path)
		}
	}
	t.Logf("checked %d keys in %v; outcomes: %v", len(h.operations), time.Since(startedAt), outcomeCounts)
}

// formatOperations marks with "!" the operations that could not be ordered.
func formatOperations(operations []*operation, ordered map[*operation]bool) (text []byte) {
	slices.SortFunc(operations, func(a, b *operation) int { return a.CalledAt.Compare(b.CalledAt) })
	for _, o := range operations {
		marker := ' '
		if o.isRelevant() && !ordered[o] {
			marker = '!'
		}
		text = fmt.Appendf(text, "%c %s\n", marker, o)
	}
	return text
}

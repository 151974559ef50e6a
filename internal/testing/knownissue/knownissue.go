// Package knownissue marks a check that fails because of an open bug.
//
// Only the check that shows the bug's symptom belongs in the callback. The set-up stays
// outside, so that any other failure fails the test:
//
//	_, err := node.Acquire(ctx, key, staleGeneration)
//	require.ErrorIs(t, err, roamkv.ErrSuperseded)
//	knownissue.ExpectFailure(t, "K8", func(t knownissue.T) {
//		require.NoError(t, holder.Err())
//	})
//
// Each id needs a line in the known issues of README.md, and an open file in journal/bugs/
// that names the test.
package knownissue

import (
	"fmt"
	"os"
	"runtime"
	"strings"
)

// StrictVariable names the environment variable that, if not empty, turns
// expected failures into ordinary ones.
const StrictVariable = "ROAMKV_FAIL_KNOWN_ISSUES"

// T receives the failures of a check. The functions of testify accept it.
type T interface {
	Errorf(format string, arguments ...any)
	FailNow()
}

// Test is the part of testing.TB that this package uses.
type Test interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Skipf(format string, arguments ...any)
}

// ExpectFailure runs check, which bugID makes fail in every run, and ends the test.
// The test is skipped if check fails, and fails if check passes.
func ExpectFailure(t Test, bugID string, check func(T)) {
	t.Helper()
	if !skipOnFailure(t, bugID, check) {
		t.Fatalf("the check of known issue %s passed; if the bug is fixed, remove this mark and its line in README.md, and close its journal file", bugID)
	}
}

// AllowFailure runs check, which bugID makes fail only with certain timing.
// The test is skipped if check fails, and continues if check passes.
func AllowFailure(t Test, bugID string, check func(T)) {
	t.Helper()
	skipOnFailure(t, bugID, check)
}

func skipOnFailure(t Test, bugID string, check func(T)) (hasFailed bool) {
	t.Helper()
	var recorder failureRecorder
	done := make(chan struct{})
	// FailNow ends only this goroutine.
	go func() {
		defer close(done)
		check(&recorder)
	}()
	<-done
	switch {
	case !recorder.hasFailed:
	case os.Getenv(StrictVariable) != "":
		t.Fatalf("known issue %s: %s", bugID, &recorder.messages)
	default:
		t.Skipf("expected failure, known issue %s: %s", bugID, &recorder.messages)
	}
	return recorder.hasFailed
}

type failureRecorder struct {
	hasFailed bool
	messages  strings.Builder
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.hasFailed = true
	fmt.Fprintf(&r.messages, format+"\n", arguments...)
}

func (r *failureRecorder) FailNow() {
	r.hasFailed = true
	runtime.Goexit()
}

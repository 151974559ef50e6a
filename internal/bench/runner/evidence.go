package runner

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/roamkv/roamkv/internal/bench/history"
)

// maxEvidenceRecordCount limits the records whose calls one machine keeps.
const maxEvidenceRecordCount = 1000

// evidence is the directory that outlasts a run whose check fails. It is created
// at its first use.
type evidence struct {
	parentDirectory string

	mutex       sync.Mutex
	directory   string
	recordCount int
	// err does not end the check, whose verdict matters more.
	err error
}

func (e *evidence) createDirectory() (err error) {
	if e.directory == "" {
		e.directory, err = os.MkdirTemp(e.parentDirectory, "roamkv-bench-evidence-")
	}
	return err
}

// addRecord keeps the violations and all calls of one record. It is safe for concurrent use.
func (e *evidence) addRecord(key string, violations []string, entries []history.Entry) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.err != nil || e.recordCount == maxEvidenceRecordCount {
		return
	}
	e.recordCount++
	if e.err = e.createDirectory(); e.err == nil {
		e.err = writeCalls(filepath.Join(e.directory, strings.ReplaceAll(key, ":", "-")+".txt"), violations, entries)
	}
}

func writeCalls(path string, violations []string, entries []history.Entry) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	output := bufio.NewWriter(file) // keeps its first error for Flush
	fmt.Fprintf(output, "%s\n\n", strings.Join(violations, "\n"))
	for index := range entries {
		fmt.Fprintln(output, &entries[index])
	}
	return errors.Join(output.Flush(), file.Close())
}

// completeEvidence adds the report and the workers' logs, if the check failed.
func (r *runner) completeEvidence() error {
	e := &r.evidence
	if e.recordCount == 0 && (r.report == nil || r.report.CheckCorrectness() == nil) {
		return nil
	}
	if err := e.createDirectory(); err != nil {
		return fmt.Errorf("keep the evidence: %w", err)
	}
	start := fmt.Appendf(nil, "The traffic began at %.6f on the clock of the calls, which was %s.\n", r.start.Seconds(), r.formatStart())
	problems := []error{e.err, os.WriteFile(filepath.Join(e.directory, "start.txt"), start, 0o600)}
	for _, s := range r.supervisors {
		for startNumber := 0; ; startNumber++ {
			path := r.workspace.getLogPath(s.node, startNumber)
			contents, err := os.ReadFile(path)
			if err != nil {
				break // the node had no further process
			}
			problems = append(problems, os.WriteFile(filepath.Join(e.directory, filepath.Base(path)), contents, 0o600))
		}
	}
	if r.report == nil {
		return errors.Join(append(problems, fmt.Errorf("the unfinished check found violations; the evidence is in %s", e.directory))...)
	}
	r.report.EvidenceDirectory = e.directory
	return errors.Join(append(problems, r.report.WriteFile(filepath.Join(e.directory, "report.json")))...)
}

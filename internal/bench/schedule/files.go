package schedule

import (
	"bufio"
	"errors"
	"os"
	"time"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

// Writer generates a schedule into files. It can do so in parts while workers
// read the files, because what follows an event with a role depends on its node,
// and with real_probe every step depends on the nodes' answers.
type Writer struct {
	generator *generator
	files     []*os.File
	// outputs is indexed by node, and nil for the nodes of other machines.
	outputs []*bufio.Writer
}

// CreateWriter creates the file of each node in paths. The steps of other nodes
// are discarded.
func CreateWriter(load *workload.Workload, paths map[int]string) (*Writer, error) {
	w := &Writer{outputs: make([]*bufio.Writer, load.CountAllNodes())}
	for node, path := range paths {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return nil, errors.Join(err, w.Close())
		}
		w.files, w.outputs[node] = append(w.files, file), bufio.NewWriterSize(file, 32<<10)
	}
	w.generator = newGenerator(load, w.writeStep)
	return w, nil
}

func (w *Writer) writeStep(node int, step Step) {
	if output := w.outputs[node]; output != nil {
		// A bufio.Writer keeps its first error for Flush.
		_, _ = output.Write(step.appendTo(output.AvailableBuffer()))
	}
}

// flushWith appends step to every file, and makes the files' steps readable.
func (w *Writer) flushWith(step Step) (err error) {
	for node, output := range w.outputs {
		if output != nil {
			w.writeStep(node, step)
			err = errors.Join(err, output.Flush())
		}
	}
	return err
}

// SetProbeStates sets the state of every node for the steps that have not been written. The workload must have real_probe.
func (w *Writer) SetProbeStates(states []workload.ProbeState) { w.generator.setProbeStates(states) }

// WriteUntil lets workers run up to the time end, which must not be before that of
// the previous call or after duration_s. The events before end must have their nodes.
func (w *Writer) WriteUntil(end time.Duration) error {
	w.generator.runUntil(end)
	return w.flushWith(Step{At: end, Action: Advance})
}

// WriteRest completes the schedule. Every event must have its nodes.
func (w *Writer) WriteRest() (*Summary, error) {
	w.generator.runUntil(workload.Forever)
	return w.WriteEnd()
}

// WriteEnd ends the schedule after the steps that have been written.
func (w *Writer) WriteEnd() (*Summary, error) {
	summary := new(*w.generator.buildSummary())
	w.generator = nil // it has the state of every device
	return summary, w.flushWith(Step{Action: endSchedule})
}

// Close closes the files.
func (w *Writer) Close() (err error) {
	for _, file := range w.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

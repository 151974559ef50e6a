package schedule

import (
	"bufio"
	"errors"
	"os"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

// WriteFiles generates the schedule of load and writes the steps of each node
// in paths to its file. It discards the steps of other nodes.
func WriteFiles(load *workload.Workload, paths map[int]string) (summary *Summary, err error) {
	outputs := make([]*bufio.Writer, load.CountAllNodes())
	for node, path := range paths {
		file, openErr := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if openErr != nil {
			return nil, openErr
		}
		outputs[node] = bufio.NewWriterSize(file, 32<<10)
		defer func() { err = errors.Join(err, outputs[node].Flush(), file.Close()) }()
	}
	return Generate(load, func(node int, step Step) {
		if output := outputs[node]; output != nil {
			// A bufio.Writer keeps its first error for Flush.
			_, _ = output.Write(step.appendTo(output.AvailableBuffer()))
		}
	}), nil
}

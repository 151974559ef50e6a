package runner

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/roamkv/roamkv/internal/bench/target"
)

// workspace holds the files of a run on one machine.
type workspace struct {
	// data holds what the store writes, and history what the benchmark writes.
	data, history, logs string
}

func createWorkspace(config *Config) (w workspace, err error) {
	dataParent := cmp.Or(config.DataDirectory, os.TempDir())
	if w.data, err = createRunDirectory(config, dataParent, "roamkv-bench-data-"); err != nil {
		return w, err
	}
	if w.history, err = createRunDirectory(config, cmp.Or(config.HistoryDirectory, dataParent), "roamkv-bench-history-"); err != nil {
		return w, errors.Join(err, os.RemoveAll(w.data))
	}
	w.logs = cmp.Or(config.LogDirectory, w.history)
	for _, directory := range []string{w.logs, cmp.Or(config.ProfileDirectory, w.logs)} {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return w, errors.Join(err, w.remove())
		}
	}
	return w, nil
}

// createRunDirectory uses a fixed name on many machines, where a resumed run must find it.
func createRunDirectory(config *Config, parent, prefix string) (string, error) {
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	if len(config.Machines) == 0 {
		return os.MkdirTemp(parent, prefix)
	}
	path := filepath.Join(parent, fmt.Sprint(prefix, config.MachineIndex))
	switch err := os.Mkdir(path, 0o700); {
	case errors.Is(err, fs.ErrExist) && config.IsResumed:
		return path, nil
	case errors.Is(err, fs.ErrExist):
		return "", fmt.Errorf("%s belongs to another run: remove it, or pass --resume to rejoin that run", path)
	default:
		return path, err
	}
}

func (w workspace) remove() error { return errors.Join(os.RemoveAll(w.data), os.RemoveAll(w.history)) }

func (w workspace) getSchedulePath(node int) string {
	return filepath.Join(w.history, target.FormatNodeName(node)+".schedule")
}

func (w workspace) getHistoryPath(node, startNumber int) string {
	return filepath.Join(w.history, formatProcessName(node, startNumber)+".history")
}

// listHistories returns the history files of every process that node has had.
func (w workspace) listHistories(node int) []string {
	var paths []string
	for {
		path := w.getHistoryPath(node, len(paths))
		if _, err := os.Stat(path); err != nil {
			return paths
		}
		paths = append(paths, path)
	}
}

func (w workspace) getShardPath(shard int) string {
	return filepath.Join(w.history, fmt.Sprintf("%d.shard", shard))
}

func (w workspace) getLogPath(node, startNumber int) string {
	return filepath.Join(w.logs, formatProcessName(node, startNumber)+".log")
}

func (w workspace) getStaleCopyPath(node int) string {
	return filepath.Join(w.data, "stale-"+target.FormatNodeName(node))
}

func formatProcessName(node, startNumber int) string {
	return fmt.Sprintf("%s.%d", target.FormatNodeName(node), startNumber)
}

// copyDirectory copies a directory that is in use, and starts again if a file disappears.
func copyDirectory(destination, source string) (err error) {
	const maxAttempts = 5
	for range maxAttempts {
		if err := os.RemoveAll(destination); err != nil {
			return err
		}
		if err = os.CopyFS(destination, os.DirFS(source)); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

// measureDirectory returns the size of the files under path, skipping those that disappear.
func measureDirectory(path string) (byteCount int64) {
	_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount
}

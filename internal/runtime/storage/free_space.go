package storage

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// MeasureFreeBytes implements FileSystem. Like df, it leaves out the blocks that are reserved for root.
func (OSFileSystem) MeasureFreeBytes(path string) (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	// Some FUSE and memory file systems report no size.
	if status.Blocks == 0 {
		return 0, errors.ErrUnsupported
	}
	return int64(min(float64(status.Bavail)*float64(getBlockSize(&status)), unlimitedCapacity)), nil
}

//go:build !linux || roamkv_portable

package storage

import "os"

// OpenDirect implements FileSystem with an ordinary file.
func (OSFileSystem) OpenDirect(path string) (File, error) { return openOSFile(path, os.O_CREATE) }

package storage

// MakeDurableDirectory creates the directory at path and its missing parents with mode 0700, and syncs their names where it may.
func MakeDurableDirectory(path string) error { return makeDurableDirectory(OSFileSystem{}, path) }

package storage

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
)

const sectorBytes = 512

var errCrashed = errors.New("simulated crash")

// crashFileSystem is an in-memory FileSystem that forgets unsynced changes. It
// is not safe for concurrent use.
type crashFileSystem struct {
	random *rand.Rand
	root   *inode
	// beforeChange may fail the next operation that changes anything.
	beforeChange func() error
}

type inode struct {
	fileSystem        *crashFileSystem
	data, durableData []byte
	// droppedSectors were not written by a failed Sync, and count as clean until their next write.
	droppedSectors           map[int]bool
	children, durableEntries map[string]*inode
	// unsyncedChanges are atomic edits of children. A crash keeps any subset.
	unsyncedChanges []func(map[string]*inode)
}

func newCrashFileSystem(random *rand.Rand) *crashFileSystem {
	c := &crashFileSystem{random: random, beforeChange: func() error { return nil }}
	c.root = c.newInode()
	return c
}

func (c *crashFileSystem) newInode() *inode {
	return &inode{fileSystem: c, droppedSectors: map[int]bool{}, children: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

func (c *crashFileSystem) findInode(path string) (*inode, error) {
	current := c.root
	for _, name := range strings.FieldsFunc(path, func(r rune) bool { return r == '/' }) {
		if current = current.children[name]; current == nil {
			return nil, fs.ErrNotExist
		}
	}
	return current, nil
}

func (c *crashFileSystem) changeParent(path string, change func(children map[string]*inode)) error {
	parent, err := c.findInode(filepath.Dir(path))
	if err == nil {
		err = c.beforeChange()
	}
	if err == nil {
		change(parent.children)
		parent.unsyncedChanges = append(parent.unsyncedChanges, change)
	}
	return err
}

func (c *crashFileSystem) Create(path string) (File, error) {
	created := c.newInode()
	return created, c.changeParent(path, func(children map[string]*inode) { children[filepath.Base(path)] = created })
}

func (c *crashFileSystem) Open(path string) (File, error) {
	found, err := c.findInode(path)
	if err != nil {
		return nil, err
	}
	return found, nil
}

func (c *crashFileSystem) OpenDirect(path string) (File, error) {
	file, err := c.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return c.Create(path)
	}
	return file, err
}

func (*crashFileSystem) MeasureFreeBytes(string) (int64, error) { return 0, errors.ErrUnsupported }

func (c *crashFileSystem) Rename(oldPath, newPath string) error {
	moved, err := c.findInode(oldPath)
	if err != nil {
		return err
	}
	return c.changeParent(oldPath, func(children map[string]*inode) {
		delete(children, filepath.Base(oldPath))
		children[filepath.Base(newPath)] = moved
	})
}

func (c *crashFileSystem) Remove(path string) error {
	return c.changeParent(path, func(children map[string]*inode) { delete(children, filepath.Base(path)) })
}

func (c *crashFileSystem) List(path string) ([]string, error) {
	directory, err := c.findInode(path)
	if err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(directory.children)), nil
}

func (c *crashFileSystem) MakeDirectory(path string) (err error) {
	if _, err = c.findInode(path); err != nil {
		_, err = c.Create(path)
	}
	return err
}

func (c *crashFileSystem) SyncDirectory(path string) error {
	directory, err := c.findInode(path)
	if err == nil {
		err = c.beforeChange()
	}
	if err == nil {
		directory.durableEntries, directory.unsyncedChanges = maps.Clone(directory.children), nil
	}
	return err
}

func (c *crashFileSystem) Lock(string) (io.Closer, error) { return c.root, nil }

func (n *inode) Close() error         { return nil }
func (n *inode) Size() (int64, error) { return int64(len(n.data)), nil }

func (n *inode) ReadAt(buffer []byte, offset int64) (int, error) {
	count := copy(buffer, n.data[min(int(offset), len(n.data)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

// WriteAt writes a random prefix of data if it fails.
func (n *inode) WriteAt(data []byte, offset int64) (int, error) {
	err := n.fileSystem.beforeChange()
	if err != nil {
		end := (int(offset) + n.fileSystem.random.IntN(len(data)+1)) / sectorBytes * sectorBytes
		data = data[:max(0, end-int(offset))]
	}
	if len(data) > 0 {
		n.data = append(n.data, make([]byte, max(0, int(offset)+len(data)-len(n.data)))...)
		copy(n.data[offset:], data)
		for sector := int(offset) / sectorBytes; sector*sectorBytes < int(offset)+len(data); sector++ {
			delete(n.droppedSectors, sector)
		}
	}
	return len(data), err
}

func getSector(data []byte, sector int) []byte {
	return data[min(sector*sectorBytes, len(data)):min((sector+1)*sectorBytes, len(data))]
}

// Sync fails as on ext4 and XFS: the unwritten data stays readable, and no later Sync writes it.
func (n *inode) Sync() error {
	err := n.fileSystem.beforeChange()
	if errors.Is(err, errCrashed) {
		return err // The process ended before the call.
	}
	if err == nil {
		n.durableData = append(n.durableData, make([]byte, max(0, len(n.data)-len(n.durableData)))...)[:len(n.data)]
	}
	for sector := 0; sector*sectorBytes < len(n.data); sector++ {
		cached, durable := getSector(n.data, sector), getSector(n.durableData, sector)
		if err != nil && !bytes.Equal(cached, durable) {
			n.droppedSectors[sector] = true
		} else if !n.droppedSectors[sector] {
			copy(durable, cached)
		}
	}
	return err
}

// losePower keeps a random subset of the unsynced sectors and names below n.
func (n *inode) losePower() {
	random := n.fileSystem.random
	kept := make([]byte, len(n.durableData)+random.IntN(2)*(len(n.data)-len(n.durableData)))
	copy(kept, n.durableData)
	for offset := 0; offset < len(kept); offset += sectorBytes {
		if random.IntN(3) > 0 && !n.droppedSectors[offset/sectorBytes] {
			copy(kept[offset:min(offset+sectorBytes, len(kept))], n.data[offset:])
		}
	}
	n.data, n.durableData = kept, slices.Clone(kept)
	clear(n.droppedSectors)
	for _, change := range n.unsyncedChanges {
		if random.IntN(2) == 0 {
			change(n.durableEntries)
		}
	}
	n.children, n.unsyncedChanges = maps.Clone(n.durableEntries), nil
	for _, name := range slices.Sorted(maps.Keys(n.children)) {
		n.children[name].losePower()
	}
}

// copyFrom makes n an unsynced copy of source and of everything below it.
func (n *inode) copyFrom(source *inode) {
	n.data = slices.Clone(source.data)
	for name, child := range source.children {
		n.children[name] = n.fileSystem.newInode()
		n.children[name].copyFrom(child)
	}
}

package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
)

// The control log is one file. Its first batch comes from Replace, and so is
// never torn. Each batch holds the entries of one call.
//
//	file     +-------+-------+-----      payload  +---------------+-------+-----
//	         | batch | batch | ...                | varint length | entry | ...
//	         +-------+-------+-----               +---------------+-------+-----
const controlFileName = "log"

// ControlLog stores the membership layer's entries. It is safe for concurrent
// use. After a failed call, Append fails until a Replace succeeds.
type ControlLog struct {
	fileSystem FileSystem
	path       string

	mutex  sync.Mutex
	file   File
	tag    uint64
	end    int64
	marker endMarker
	err    error
}

func openControlLog(fileSystem FileSystem, directory string) (*ControlLog, [][]byte, error) {
	c := &ControlLog{fileSystem: fileSystem, path: filepath.Join(directory, controlFileName)}
	var entries [][]byte
	err := c.marker.open(fileSystem, directory)
	if err == nil {
		entries, err = c.openFile()
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("control log: %w", err), c.close())
	}
	c.marker.syncFile()
	return c, entries, nil
}

func (c *ControlLog) openFile() ([][]byte, error) {
	file, err := c.fileSystem.Open(c.path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && c.marker.end != 0:
		return nil, fmt.Errorf("%w: the file is missing", ErrCorrupt)
	case errors.Is(err, fs.ErrNotExist):
		return nil, c.Replace()
	case err != nil:
		return nil, err
	}
	c.file = file
	return c.recoverEntries()
}

// checkEnd returns ErrCorrupt if the log had batches beyond c.end. A marker with another
// tag is from before a Replace, unless the tag of the first batch is damaged.
func (c *ControlLog) checkEnd(size int64) error {
	hasLaterBatch, err := hasBatchAt(c.file, size, location(c.end))
	if err == nil && (hasLaterBatch || c.marker.tag == c.tag && c.marker.end > location(c.end)) {
		return fmt.Errorf("%w: the batches from offset %d on are missing, or have another tag", ErrCorrupt, c.end)
	}
	return err
}

func (c *ControlLog) recoverEntries() ([][]byte, error) {
	size, err := c.file.Size()
	if err != nil {
		return nil, err
	}
	if size < batchHeaderBytes {
		return nil, fmt.Errorf("%w: the file has only %d bytes", ErrCorrupt, size)
	}
	if c.tag, err = readTag(c.file); err != nil {
		return nil, err
	}

	var entries [][]byte
	var scanner batchScanner
	for scanner.reset(c.file, size, c.tag); scanner.scanBatch(); c.end = scanner.end {
		payload, _ := scanner.getPayload()
		reader := fieldReader{input: payload}
		for len(reader.input) > 0 {
			entries = append(entries, slices.Clone(reader.readBytes()))
		}
		if reader.isMalformed || scanner.getPreviousEnd() != location(c.end) {
			return nil, fmt.Errorf("%w: malformed batch at offset %d", ErrCorrupt, c.end)
		}
	}
	if err := scanner.checkTail(); err != nil {
		return nil, err
	}
	if c.end == 0 {
		return nil, fmt.Errorf("%w: invalid first batch", ErrCorrupt)
	}
	if err := c.checkEnd(size); err != nil {
		return nil, err
	}
	if err := scanner.rewriteLastBatch(c.file, c.end); err != nil {
		return nil, err
	}
	if err := truncateTail(c.file, c.end, size); err != nil {
		return nil, err
	}
	c.marker.recordEnd(c.tag, location(c.end))
	return entries, nil
}

func encodeControlBatch(entries [][]byte, tag uint64, offset int64) ([]byte, error) {
	batch := make([]byte, batchHeaderBytes)
	for _, entry := range entries {
		batch = appendField(batch, entry)
	}
	if offset+int64(len(batch)) > maxFileBytes {
		return nil, fmt.Errorf("control log would exceed %d bytes", int64(maxFileBytes))
	}
	sealBatch(batch, tag, location(offset))
	return batch, nil
}

// Append adds entries durably. A crash keeps all of them or none.
func (c *ControlLog) Append(entries ...[]byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil || len(entries) == 0 {
		return c.err
	}
	batch, err := encodeControlBatch(entries, c.tag, c.end)
	if err != nil {
		return err
	}
	if c.err = writeAndSync(c.file, batch, c.end); c.err == nil {
		c.end += int64(len(batch))
		c.marker.recordEnd(c.tag, location(c.end))
	}
	return c.err
}

// Replace durably and atomically sets the contents of the log to entries.
func (c *ControlLog) Replace(entries ...[]byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if errors.Is(c.err, ErrClosed) {
		return c.err
	}
	tag := generateTag()
	batch, err := encodeControlBatch(entries, tag, 0)
	if err != nil {
		return err
	}
	var file File
	if file, c.err = replaceFile(c.fileSystem, c.path, batch); c.err != nil {
		return c.err
	}
	if c.file != nil {
		c.file.Close()
	}
	c.file, c.tag, c.end = file, tag, int64(len(batch))
	c.marker.recordEnd(c.tag, location(c.end))
	return nil
}

func (c *ControlLog) close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err = ErrClosed
	c.marker.close()
	if c.file == nil {
		return nil
	}
	return c.file.Close()
}

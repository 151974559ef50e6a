package history

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sync/errgroup"
)

// shardBufferEntryCount is the size of one append to a shard file.
const shardBufferEntryCount = 512

// Split distributes the entries of the files at inputPaths over new files at
// shardPaths, so that all entries of a key are in one shard. It streams, and
// removes each input that it has read.
func Split(inputPaths, shardPaths []string) error {
	shards := make([]*os.File, len(shardPaths))
	for index, path := range shardPaths {
		shard, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		defer shard.Close()
		shards[index] = shard
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, path := range inputPaths {
		group.Go(func() error {
			if err := splitFile(path, shards); err != nil {
				return fmt.Errorf("split history %s: %w", path, err)
			}
			return os.Remove(path)
		})
	}
	return group.Wait()
}

func splitFile(path string, shards []*os.File) error {
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	buffers := make([][]Entry, len(shards))
	for entry, err := range readEntries(input) {
		if err != nil {
			return err
		}
		index := int(entry.Key) % len(shards)
		buffers[index] = append(buffers[index], *entry)
		if len(buffers[index]) == shardBufferEntryCount {
			if _, err := shards[index].Write(viewAsBytes(buffers[index])); err != nil {
				return err
			}
			buffers[index] = buffers[index][:0]
		}
	}
	for index, buffer := range buffers {
		if _, err := shards[index].Write(viewAsBytes(buffer)); err != nil {
			return err
		}
	}
	return nil
}

// AppendEntries reads input to its end and appends its entries to entries.
func AppendEntries(entries []Entry, input io.Reader) ([]Entry, error) {
	for entry, err := range readEntries(input) {
		if err != nil {
			return entries, err
		}
		entries = append(entries, *entry)
	}
	return entries, nil
}

// readEntries yields the used entries of input. Each is valid until the next.
func readEntries(input io.Reader) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		buffer := make([]Entry, chunkEntryCount)
		for {
			byteCount, err := fillBuffer(input, viewAsBytes(buffer))
			for index := range byteCount / EntryBytes {
				if entry := &buffer[index]; entry.Outcome != 0 && !yield(entry, nil) {
					return
				}
			}
			if err != nil {
				if !errors.Is(err, io.EOF) {
					yield(nil, err)
				}
				return
			}
		}
	}
}

// fillBuffer differs from io.ReadFull in that it returns the error of input
// unchanged, so that a truncated download is not mistaken for a short file.
func fillBuffer(input io.Reader, buffer []byte) (byteCount int, err error) {
	for byteCount < len(buffer) && err == nil {
		var readCount int
		readCount, err = input.Read(buffer[byteCount:])
		byteCount += readCount
	}
	return byteCount, err
}

// GroupByKey sorts entries, and yields those of each key in order of invocation.
func GroupByKey(entries []Entry) iter.Seq[[]Entry] {
	slices.SortFunc(entries, func(a, b Entry) int {
		if a.Key != b.Key {
			return cmp.Compare(a.Key, b.Key)
		}
		return cmp.Compare(a.Invoked, b.Invoked)
	})
	return splitRuns(entries, func(a, b *Entry) bool { return a.Key == b.Key })
}

// splitRuns yields the maximal runs of consecutive elements that are equivalent.
func splitRuns[Element any](elements []Element, isEquivalent func(a, b *Element) bool) iter.Seq[[]Element] {
	return func(yield func([]Element) bool) {
		for start, end := 0, 0; start < len(elements); start = end {
			for end < len(elements) && isEquivalent(&elements[start], &elements[end]) {
				end++
			}
			if !yield(elements[start:end]) {
				return
			}
		}
	}
}

func viewAsBytes(entries []Entry) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(entries))), len(entries)*EntryBytes)
}

package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/roamkv/roamkv/internal/support/durablefile"
)

// A snapshot of all live batches would stop a busy holder's commits for as long as it takes to write them. So the
// store has two holder logs, its halves. A continuation starts one of them anew, and keeps the other.
//
//	snapshot  +---+---------------+---------------------+------+
//	          | 0 | varint serial | varint required end | data |
//	          +---+---------------+---------------------+------+
//
// The half with the higher serial is the newer. Its required end is that of the other half, or 0 if it needs none.
// No data begins with 0. Until the first continuation, snapshots have no header and the serial 0, as in earlier releases.
const secondHalfDirectoryName = "second"

// HolderStore stores the writes of an ownerlog.Holder. It is not safe for concurrent use.
// The first write of a process, and the one after a failure, must be a Replace.
type HolderStore struct {
	// The second of halves is nil until the first continuation, so the directory of an earlier release opens on a full disk.
	halves      [2]*HolderLog
	activeIndex int
	lastSerial  uint64
}

type halfHeader struct {
	serial      uint64
	requiredEnd location
}

// openHolderStore also returns the data that the store holds, in the order of its writes.
func openHolderStore(fileSystem FileSystem, directory string) (_ *HolderStore, writes [][]byte, err error) {
	s := new(HolderStore)
	if writes, err = s.openHalves(fileSystem, directory); err != nil {
		return nil, nil, errors.Join(err, s.close())
	}
	return s, writes, nil
}

func (s *HolderStore) openHalves(fileSystem FileSystem, directory string) (_ [][]byte, err error) {
	var writes [2][][]byte
	if s.halves[0], writes[0], err = openHolderLog(fileSystem, directory); err != nil {
		return nil, err
	}
	if _, err := fileSystem.List(filepath.Join(directory, secondHalfDirectoryName)); !errors.Is(err, fs.ErrNotExist) {
		if writes[1], err = s.openSecondHalf(); err != nil {
			return nil, err
		}
	}
	var headers [2]halfHeader
	for index := range headers {
		if headers[index], err = takeHalfHeader(writes[index]); err != nil {
			return nil, err
		}
	}
	if headers[1].serial > headers[0].serial {
		s.activeIndex = 1
	}
	newer, older := s.activeIndex, 1-s.activeIndex
	if s.lastSerial = headers[newer].serial; headers[newer].requiredEnd == 0 {
		return writes[newer], nil
	}
	if headers[older].serial+1 != s.lastSerial || s.halves[older] == nil || s.halves[older].end != headers[newer].requiredEnd {
		return nil, fmt.Errorf("%s: %w: the half before serial %d is missing or incomplete", holderDirectoryName, ErrCorrupt, s.lastSerial)
	}
	return slices.Concat(writes[older], writes[newer]), nil
}

// openSecondHalf creates that half if need be.
func (s *HolderStore) openSecondHalf() (writes [][]byte, err error) {
	fileSystem, path := s.halves[0].fileSystem, filepath.Join(s.halves[0].directory, secondHalfDirectoryName)
	if err := durablefile.MakeDirectoryIn(fileSystem, path); err != nil {
		return nil, err
	}
	if err := fileSystem.SyncDirectory(path); err != nil {
		return nil, err
	}
	if s.halves[1], writes, err = openHolderLog(fileSystem, path); err == nil {
		s.halves[1].buffer = s.halves[0].buffer
	}
	return writes, err
}

// takeHalfHeader removes the header from the first of writes, if that has one.
func takeHalfHeader(writes [][]byte) (halfHeader, error) {
	if len(writes) == 0 || len(writes[0]) == 0 || writes[0][0] != 0 {
		return halfHeader{}, nil
	}
	reader := fieldReader{input: writes[0][1:]}
	header := halfHeader{reader.readUint(), location(reader.readUint())}
	if writes[0] = reader.input; reader.isMalformed {
		return header, fmt.Errorf("%s: %w: malformed header of a snapshot", holderDirectoryName, ErrCorrupt)
	}
	return header, nil
}

// Append stores data durably. Like the other writes, it survives a crash wholly or not at all.
func (s *HolderStore) Append(data []byte) error { return s.halves[s.activeIndex].Write(data, false) }

// Replace stores data in place of all earlier writes.
func (s *HolderStore) Replace(data []byte) error {
	if s.lastSerial == 0 {
		return s.halves[0].Write(data, true)
	}
	return s.startHalf(0, 0, data)
}

// Continue stores data in place of the writes before the last Replace or Continue. Earlier releases cannot read the store afterwards.
func (s *HolderStore) Continue(data []byte) error {
	if s.halves[1] == nil {
		if _, err := s.openSecondHalf(); err != nil {
			return err
		}
	}
	return s.startHalf(1-s.activeIndex, s.halves[s.activeIndex].end, data)
}

// startHalf uses a new serial even if it fails, because the write may still have become durable.
func (s *HolderStore) startHalf(index int, requiredEnd location, data []byte) error {
	s.activeIndex, s.lastSerial = index, s.lastSerial+1
	header := binary.AppendUvarint(binary.AppendUvarint([]byte{0}, s.lastSerial), uint64(requiredEnd))
	return s.halves[index].Write(append(header, data...), true)
}

func (s *HolderStore) close() (err error) {
	for _, half := range s.halves {
		if half != nil {
			err = errors.Join(err, half.close())
		}
	}
	return err
}

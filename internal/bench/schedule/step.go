// Package schedule turns a workload into one file of steps for each node.
//
// Steps are what nodes must agree on: which device connects where and when.
// They are a few percent of the traffic. Each worker draws the operations of
// its connected devices by itself, so it needs state only for those devices.
// A workload and its seed determine the schedule, so separate machines compute
// the same one. They share only the nodes of roles and the states of real probes.
package schedule

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/roamkv/roamkv/internal/bench/history"
)

// Action is the type of a step.
type Action uint8

// The actions.
const (
	// Connect takes over the record of a device.
	Connect Action = iota + 1
	// Create connects a new device.
	Create
	// Disconnect forgets a device that connects elsewhere.
	Disconnect
	// DisconnectAndWrite also tries one more write through the old handle.
	DisconnectAndWrite
	// Release gives up the handle of a device that goes offline.
	Release
	// Write makes a connected device write.
	Write
	// Delete removes the record of a connected device.
	Delete
	// Remote operates by key on a device that is connected elsewhere.
	Remote
	// BeginOutage stops all traffic of the node. Its devices get their own
	// Disconnect when they reconnect.
	BeginOutage
	// EndOutage lets the node use the hot keys again.
	EndOutage
	// Advance only marks a time: a change of rate, or the end of a part of the schedule.
	Advance
	// endSchedule is the last step of a file.
	endSchedule
)

// FirstGeneration is the generation of the connections that exist at the start.
const FirstGeneration = 1

// Step is one instruction for a node.
type Step struct {
	At  time.Duration
	Key uint32
	// Rank is the device's popularity. A new device inherits that of a deleted one.
	Rank uint32
	// Generation orders the connections of a device.
	Generation uint32
	Action     Action
	// Kind is that of a Remote or a Write, or the first write after a takeover.
	Kind history.Kind
}

const stepBytes = 22

func (s *Step) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(s.At))
	buffer = binary.LittleEndian.AppendUint32(buffer, s.Key)
	buffer = binary.LittleEndian.AppendUint32(buffer, s.Rank)
	buffer = binary.LittleEndian.AppendUint32(buffer, s.Generation)
	return append(buffer, byte(s.Action), byte(s.Kind))
}

// Reader reads the steps of one node in order of time.
type Reader struct {
	file   *os.File
	input  *bufio.Reader
	buffer [stepBytes]byte
}

// OpenReader opens a file of a Writer.
func OpenReader(path string) (*Reader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return &Reader{file: file, input: bufio.NewReader(growingFile{file})}, nil
}

// growingFile waits at the end of a file for its writer.
type growingFile struct{ file *os.File }

func (g growingFile) Read(buffer []byte) (int, error) {
	const pollInterval = time.Millisecond
	for {
		if byteCount, err := g.file.Read(buffer); !errors.Is(err, io.EOF) {
			return byteCount, err
		}
		time.Sleep(pollInterval)
	}
}

// ReadStep waits for the next step, and returns io.EOF after the last.
func (r *Reader) ReadStep() (Step, error) {
	if _, err := io.ReadFull(r.input, r.buffer[:]); err != nil {
		return Step{}, fmt.Errorf("read schedule %s: %w", r.file.Name(), err)
	}
	if Action(r.buffer[20]) == endSchedule {
		return Step{}, io.EOF
	}
	return Step{
		At:         time.Duration(binary.LittleEndian.Uint64(r.buffer[0:])),
		Key:        binary.LittleEndian.Uint32(r.buffer[8:]),
		Rank:       binary.LittleEndian.Uint32(r.buffer[12:]),
		Generation: binary.LittleEndian.Uint32(r.buffer[16:]),
		Action:     Action(r.buffer[20]),
		Kind:       history.Kind(r.buffer[21]),
	}, nil
}

// Close closes the file.
func (r *Reader) Close() error { return r.file.Close() }

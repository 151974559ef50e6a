// Package storage keeps a node's data on disk.
package storage

import (
	"errors"
	"log/slog"

	"github.com/roamkv/roamkv/internal/versioned"
)

// Errors of Open.
var (
	ErrLocked      = errors.New("data directory is in use by another process")
	ErrWrongOwner  = errors.New("data directory belongs to another cluster or node")
	ErrNewerFormat = errors.New("data directory has a newer format")
)

// Options configure Open.
type Options struct {
	ClusterID, NodeName string
	Logger              *slog.Logger
}

// Directory is an open data directory.
type Directory struct{}

// Log is the replica log.
type Log struct{}

// ControlLog is the membership log.
type ControlLog struct{}

// Stats is a snapshot of the replica log's counters.
type Stats struct {
	Keys, Segments                                                       int
	LiveBytes, DiskBytes, UnsyncedBytes                                  int64
	Syncs, WrittenBytes, CompactedBytes, CompactedSegments, ReadRequests uint64
}

func Open(path string, options Options) (*Directory, error)    { return nil, errors.ErrUnsupported }
func (*Directory) Replicas() *Log                              { return nil }
func (*Directory) Control() (*ControlLog, [][]byte)            { return nil, nil }
func (*Directory) Close() error                                { return nil }
func (*ControlLog) Append(entries ...[]byte) error             { return nil }
func (*ControlLog) Replace(entries ...[]byte) error            { return nil }
func (*Log) GetHeader(uint32, string) (versioned.Header, bool) { return versioned.Header{}, false }
func (*Log) Get(uint32, string) (versioned.Copy, bool, error)  { return versioned.Copy{}, false, nil }
func (*Log) Put(uint32, string, versioned.Copy)                {}
func (*Log) Remove(uint32, string)                             {}
func (*Log) Range(uint32, func(string, versioned.Header) bool) {}
func (*Log) GetSyncMark(uint32) uint64                         { return 0 }
func (*Log) SetSyncMark(uint32, uint64)                        {}
func (*Log) Position() uint64                                  { return 0 }
func (*Log) IsBacklogged() bool                                { return false }
func (*Log) Sync() (uint64, error)                             { return 0, nil }
func (*Log) IsDirty() bool                                     { return false }
func (*Log) Err() error                                        { return nil }
func (*Log) Stats() Stats                                      { return Stats{} }

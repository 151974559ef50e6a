// Package exitwatcher reports the exit of a node's process to the coordinators, so
// that they need not wait for its lease (M13).
//
// The node and its watcher, a second process on the same host, share one page of
// memory. The node holds a robust futex in it, which the kernel signals as soon as
// the process starts to exit. A pipe, a pidfd or a socket would close only after the
// process's memory is freed, which can take longer than the lease.
//
// The watcher first revokes the lease in the page, which every lease check reads, and
// only then sends the notice. So a watcher that is wrong, late or dead costs only time.
package exitwatcher

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

const (
	pageBytes = 16 << 10
	// pageMagic identifies the layout of a page and of its plan.
	pageMagic = 0x726f616d6b760001
)

// page is the shared memory. It is mapped at different addresses in the two processes.
type page struct {
	magic atomic.Uint64
	// minIncarnation is the lowest incarnation whose lease is not revoked.
	minIncarnation atomic.Uint64
	tickCount      atomic.Uint64
	futex          robustFutex
	// planHeader has the length of the encoded plan in its high half, and the checksum
	// in its low half.
	planHeader atomic.Uint64
	plan       [pageBytes - 128]byte
	// These are last, so that a node and a watcher of different releases can share a page.
	heartbeatRate atomic.Uint32
	isStarved     atomic.Bool
}

// plan is all that a watcher needs to report an exit.
type plan struct {
	membership.ExitPlan
	CredentialsDirectory string
	Process              processID
}

// mapPage maps file, which must be empty or hold a page.
func mapPage(file *os.File) (*page, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	errForeignFile := fmt.Errorf("%s is neither empty nor an exit watcher file of this release", file.Name())
	if !info.Mode().IsRegular() || info.Size() != 0 && info.Size() != pageBytes {
		return nil, errForeignFile
	}
	if err := allocateFile(file); err != nil {
		return nil, fmt.Errorf("allocate %s: %w", file.Name(), err)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", file.Name(), err)
	}
	mapped := (*page)(unsafe.Pointer(&memory[0]))
	if [pageBytes]byte(memory) == [pageBytes]byte{} {
		mapped.magic.Store(pageMagic)
	}
	if mapped.magic.Load() != pageMagic {
		mapped.unmap()
		return nil, errForeignFile
	}
	return mapped, nil
}

func (p *page) unmap() {
	_ = unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(p)), pageBytes)) // It fails only for a wrong address.
}

func openSharedFile(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
}

func (p *page) writePlan(next plan) error {
	encoded, err := json.Marshal(next)
	if err != nil {
		return err
	}
	if len(encoded) > len(p.plan) {
		return fmt.Errorf("the plan has %d bytes, and the limit is %d", len(encoded), len(p.plan))
	}
	copy(p.plan[:], encoded)
	p.planHeader.Store(uint64(len(encoded))<<32 | uint64(crc32.ChecksumIEEE(encoded)))
	p.futex.wake()
	return nil
}

// readPlan fails before the first plan, and while the node writes another.
func (p *page) readPlan() (current plan, isValid bool) {
	header := p.planHeader.Load()
	encoded := append([]byte(nil), p.plan[:min(header>>32, uint64(len(p.plan)))]...)
	isValid = crc32.ChecksumIEEE(encoded) == uint32(header) && json.Unmarshal(encoded, &current) == nil
	return current, isValid
}

// revokeLease reports whether the lease of incarnation is now revoked, so that its
// notice may be sent. It affects no other incarnation, however late it is called.
func (p *page) revokeLease(incarnation clustermap.Incarnation) bool {
	revoked := uint64(incarnation)
	return revoked != 0 && (p.minIncarnation.CompareAndSwap(revoked, revoked+1) || p.isRevoked(incarnation))
}

func (p *page) isRevoked(incarnation clustermap.Incarnation) bool {
	return uint64(incarnation) < p.minIncarnation.Load()
}

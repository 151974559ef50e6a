package record

import (
	"encoding/binary"
	"iter"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

const (
	// MaxLocks is the number of locks that one record can hold.
	MaxLocks = 64
	// MaxLockNameBytes limits the name of a lock and the name of its holder.
	MaxLockNameBytes = 256

	fixedLockBytes = versionBytes + expiryBytes
)

// LockState describes a lock that is held.
type LockState struct {
	Name, Holder string
	// ExpiresAt is a Unix time in milliseconds.
	ExpiresAt int64
	// Version is the Context.Version under which the holder took the lock.
	Version versioned.Version
}

// Token returns the fencing token of the lock: 32 hexadecimal digits that sort
// after the token of every earlier holder.
func (l LockState) Token() string { return l.Version.FormatHex() }

// Locks iterates over the locks of the record.
func (r Record) Locks() iter.Seq[LockState] {
	return func(yield func(LockState) bool) {
		if !r.hasSection(hasLocks) {
			return
		}
		for rest := r.decode().locks; rest != ""; {
			var lock LockState
			if lock, rest, _ = cutLock(rest); !yield(lock) {
				return
			}
		}
	}
}

// FirstLockExpiresAt returns the earliest expiry of the locks, or 0 if there is none or the record is malformed.
func (r Record) FirstLockExpiresAt() int64 {
	if !r.hasSection(hasLocks) || r.Validate() != nil {
		return 0
	}
	return r.decode().firstLockExpiry
}

// Lock returns one lock of the record.
func (r Record) Lock(name string) (LockState, bool) {
	lock, encoded := findLock(r.decode().locks, name)
	return lock, encoded != ""
}

func cutLock(locks string) (lock LockState, rest string, ok bool) {
	if len(locks) < fixedLockBytes {
		return lock, "", false
	}
	lock.Version, lock.ExpiresAt = readVersion(locks), readInt64(locks[versionBytes:])
	lock.Name, rest, _ = cutString(locks[fixedLockBytes:])
	lock.Holder, rest, ok = cutString(rest)
	return lock, rest, ok
}

func appendLock(buffer []byte, lock LockState) []byte {
	buffer = appendInt64(appendVersion(buffer, lock.Version), lock.ExpiresAt)
	return appendString(appendString(buffer, lock.Name), lock.Holder)
}

// findLock returns a lock and its encoding, which is empty if it is not held.
func findLock(locks, name string) (LockState, string) {
	for locks != "" {
		lock, rest, _ := cutLock(locks)
		if lock.Name == name {
			return lock, locks[:len(locks)-len(rest)]
		}
		locks = rest
	}
	return LockState{}, ""
}

// summarizeLocks returns the number of locks and their earliest expiry, or
// false if the encoding is invalid.
func summarizeLocks(locks string) (count int, firstExpiry int64, ok bool) {
	for ; locks != ""; count++ {
		var lock LockState
		if lock, locks, ok = cutLock(locks); !ok || lock.ExpiresAt <= 0 {
			return 0, 0, false
		}
		firstExpiry = selectEarliest(firstExpiry, lock.ExpiresAt)
	}
	return count, firstExpiry, true
}

func areValidLocks(locks string, expectedFirstExpiry int64) bool {
	const maxLockBytes = fixedLockBytes + 2*(binary.MaxVarintLen16+MaxLockNameBytes)
	count, firstExpiry, ok := summarizeLocks(locks)
	return ok && count <= MaxLocks && len(locks) <= count*maxLockBytes && firstExpiry == expectedFirstExpiry
}

// appendLocksIf appends the encoding of the locks that satisfy isKept.
func (s *state) appendLocksIf(buffer []byte, isKept func(LockState) bool) []byte {
	for rest := s.locks; rest != ""; {
		var lock LockState
		if lock, rest, _ = cutLock(rest); isKept(lock) {
			buffer = appendLock(buffer, lock)
		}
	}
	return buffer
}

func (s *state) setLocks(locks []byte) {
	s.locks = string(locks)
	_, s.firstLockExpiry, _ = summarizeLocks(s.locks)
}

func (e *editor) getLock(operation *Operation) Result {
	lock, encoded := findLock(e.locks, operation.Name)
	if encoded == "" {
		return Result{}
	}
	return Result{Found: true, Value: encoded, Number: max(lock.ExpiresAt-e.context.Now, 1)}
}

func (e *editor) requireLock(operation *Operation) Result {
	if lock, encoded := findLock(e.locks, operation.Name); encoded == "" || lock.Token() != operation.Expected {
		return Result{Failure: FailureLockNotHeld}
	}
	return Result{Found: true}
}

func (e *editor) acquireLock(operation *Operation) Result {
	name, holder := operation.Name, operation.Value
	expiresAt, isValid := e.resolveExpiry(operation)
	switch {
	case !isValid || expiresAt <= e.context.Now:
		return newExpiryFailure(operation)
	case holder == "":
		return newFailure(FailureInvalidOperation, "the holder of a lock must not be empty")
	case max(len(name), len(holder)) > MaxLockNameBytes:
		return newFailure(FailureTooLarge, "the lock name has %d bytes and the holder %d, and the limit is %d",
			len(name), len(holder), MaxLockNameBytes)
	}
	lock, encoded := findLock(e.locks, name)
	found := encoded != ""
	if found && lock.Holder != holder {
		return e.getLock(operation)
	}
	if !found {
		if count, _, _ := summarizeLocks(e.locks); count >= MaxLocks {
			return newFailure(FailureTooLarge, "the record already holds %d locks", count)
		}
		lock = LockState{Name: name, Holder: holder, Version: e.context.Version}
	}
	lock.ExpiresAt = expiresAt
	var scratch [256]byte
	e.setLocks(appendLock(e.appendLocksIf(scratch[:0], func(other LockState) bool { return other.Name != name }), lock))
	e.commit(e.contents)
	result := e.getLock(operation)
	result.Found = found
	return result
}

func (e *editor) releaseLock(operation *Operation) Result {
	name, holder, token := operation.Name, operation.Value, operation.Expected
	if holder == "" && token == "" {
		return newFailure(FailureInvalidOperation, "unlocking requires a holder or a token")
	}
	lock, encoded := findLock(e.locks, name)
	if encoded != "" && (holder == "" || holder == lock.Holder) && (token == "" || token == lock.Token()) {
		var scratch [256]byte
		e.setLocks(e.appendLocksIf(scratch[:0], func(other LockState) bool { return other.Name != name }))
		e.commit(e.contents)
	}
	return Result{Found: encoded != ""}
}

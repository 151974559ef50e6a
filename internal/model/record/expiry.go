package record

import "math"

// Expire removes contents and locks whose expiry is not after Context.Now. It
// also starts the idle expiry if no handle holds the record, and cancels it if
// one does. Contents whose idle expiry has passed are removed in either case.
func Expire(current Record, context Context) (next Record, changed bool) {
	if !current.hasSection(hasExpiry | hasIdleTimeout | hasLocks | hasQueue) {
		return current, false
	}
	decoded := current.decode()
	if !decoded.expire(&context) {
		return current, false
	}
	return decoded.encode(decoded.contents), true
}

func (s *state) expire(context *Context) (changed bool) {
	if expiresAt := s.getEffectiveExpiry(); expiresAt != 0 && expiresAt <= context.Now {
		s.clearContents()
		if !context.HasHandle || s.idleExpiresAt != 0 && s.idleExpiresAt <= context.Now {
			s.clearIdleTimeout()
		}
		s.revision, changed = context.Version, true
	}
	if s.locks != "" && s.firstLockExpiry <= context.Now {
		s.setLocks(s.appendLocksIf(nil, func(lock LockState) bool { return lock.ExpiresAt > context.Now }))
		s.revision, changed = context.Version, true
	}
	if isRunning := s.idleExpiresAt != 0; s.idleTimeout != 0 && isRunning == context.Held {
		s.resetIdleExpiry(context)
		changed = true
	}
	if s.queue.isRemoved() && !context.HasSession {
		s.queue, changed = Queue{}, true
	}
	return changed
}

func (s *state) resetIdleExpiry(context *Context) {
	s.idleExpiresAt = 0
	if s.idleTimeout != 0 && !context.Held {
		s.idleExpiresAt = context.Now + min(s.idleTimeout, math.MaxInt64-context.Now)
	}
}

// resolveExpiry converts Operation.Number to a Unix time, or returns false if
// that overflows.
func (e *editor) resolveExpiry(operation *Operation) (int64, bool) {
	if operation.hasFlag(AbsoluteTime) {
		return operation.Number, true
	}
	return addChecked(e.context.Now, operation.Number)
}

func newExpiryFailure(operation *Operation) Result {
	return newFailure(FailureInvalidExpiry, "%d ms is out of range", operation.Number)
}

func (e *editor) getExpiry(operation *Operation) Result {
	result := Result{Found: e.exists(), Number: e.getEffectiveExpiry()}
	if result.Number != 0 && !operation.hasFlag(AbsoluteTime) {
		// A local read takes Now after it has checked the expiry, and 0 would
		// mean that there is none.
		result.Number = max(result.Number-e.context.Now, 1)
	}
	return result
}

func (e *editor) setExpiry(operation *Operation) Result {
	expiresAt, _ := e.resolveExpiry(operation)
	result, isExpiring := e.describePrevious(operation), e.expiresAt != 0
	switch {
	case !e.exists(), !isConditionMet(operation, isExpiring, e.contents):
	case operation.hasFlag(IfLater) && (!isExpiring || expiresAt <= e.expiresAt):
	case operation.hasFlag(IfEarlier) && isExpiring && expiresAt >= e.expiresAt:
	case expiresAt <= e.context.Now:
		e.commitDeletion()
	default:
		e.expiresAt = expiresAt
		e.commit(e.contents)
	}
	return result
}

func (e *editor) persist(operation *Operation) Result {
	if e.expiresAt != 0 || e.idleTimeout != 0 || e.context.Suspension.hasTimeout() {
		e.expiresAt = 0
		e.clearIdleTimeout()
		e.context.Suspension.discard()
		e.commit(e.contents)
	}
	return e.describePrevious(operation)
}

func (e *editor) setIdleTimeout(operation *Operation) Result {
	if operation.Number < 0 {
		return newExpiryFailure(operation)
	}
	if e.exists() || e.context.HasHandle || operation.Number == 0 && e.context.Suspension.hasTimeout() {
		e.context.Suspension.discard()
		e.idleTimeout = operation.Number
		e.resetIdleExpiry(&e.context)
		e.commit(e.contents)
	}
	return Result{Found: e.exists()}
}

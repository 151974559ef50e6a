package record

// IdleSuspension is the idle timeout that a token keeps for its next handle, while its
// record must not have it (Q1). The methods accept a nil receiver.
type IdleSuspension struct {
	// Timeout is in milliseconds, or 0 for none.
	Timeout int64
	// HasEarlierTimeout is set if a token that may be restored keeps a timeout too (H21).
	HasEarlierTimeout bool
	// IsDiscarded is set once an operation has set or removed the timeout on purpose.
	IsDiscarded bool
}

func (s *IdleSuspension) getValue() IdleSuspension {
	if s == nil {
		return IdleSuspension{}
	}
	return *s
}

func (s *IdleSuspension) setValue(value IdleSuspension) {
	if s != nil {
		*s = value
	}
}

func (s *IdleSuspension) hasTimeout() bool {
	return s != nil && (s.Timeout != 0 || s.HasEarlierTimeout)
}

func (s *IdleSuspension) discard() { s.setValue(IdleSuspension{IsDiscarded: true}) }

// suspendIdleTimeout moves the idle timeout from the record to its token.
func (e *editor) suspendIdleTimeout() {
	if e.idleTimeout != 0 && e.context.Suspension != nil {
		e.context.Suspension.Timeout = e.idleTimeout
	}
	e.clearIdleTimeout()
}

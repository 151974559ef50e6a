package record

// IdleSuspension is the idle timeout that a token keeps for its next handle, while its
// record must not have it (Q1). The methods accept a nil receiver.
type IdleSuspension struct {
	// Timeout is in milliseconds, or 0 for none.
	Timeout int64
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
	return s != nil && s.Timeout != 0
}

func (s *IdleSuspension) discard() { s.setValue(IdleSuspension{}) }

// suspendIdleTimeout moves the idle timeout from the record to its token.
func (e *editor) suspendIdleTimeout() {
	if e.idleTimeout != 0 && e.context.Suspension != nil {
		e.context.Suspension.Timeout = e.idleTimeout
	}
	e.clearIdleTimeout()
}

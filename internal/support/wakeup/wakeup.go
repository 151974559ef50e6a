// Package wakeup provides signals that wake goroutines without blocking the
// sender.
package wakeup

// Signal wakes the one goroutine that receives from it. Signals that it has not
// yet received merge into one.
type Signal chan struct{}

// NewSignal returns a signal that is not raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise makes the next receive succeed. It never blocks.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

package versioned

// A sequence orders the ownerships of a record, and is the fencing token (O1).
//
//	+---+----------------+------------------------------+
//	| 0 | home term (23) | counter of the partition (40) |
//	+---+----------------+------------------------------+
const (
	counterBits = 40
	termBits    = 23
)

// GetTerm returns the home term in which sequence was issued.
func GetTerm(sequence uint64) uint64 { return sequence >> counterBits }

// MakeSequence panics rather than let a token repeat or turn negative.
func MakeSequence(term, counter uint64) uint64 {
	if term >= 1<<termBits || counter >= 1<<counterBits {
		panic("versioned: the partition has exhausted its sequences")
	}
	return term<<counterBits | counter
}

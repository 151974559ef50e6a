package clustermap

import "time"

// Reason says why a member was removed from the map.
type Reason uint8

// The reasons for removal.
const (
	ReasonSilent      Reason = iota + 1 // it stopped renewing its lease (M3)
	ReasonUnreachable                   // its peers could not reach it (M8)
	ReasonLeft                          // it relinquished its lease (M9)
	ReasonExited                        // its exit watcher reported the end of its process (M13)
	ReasonSlow                          // it answered too late to hand its records over (D7)
)

// String returns the reason as one lowercase word.
func (r Reason) String() string {
	switch r {
	case ReasonSilent:
		return "silent"
	case ReasonUnreachable:
		return "unreachable"
	case ReasonLeft:
		return "left"
	case ReasonExited:
		return "exited"
	case ReasonSlow:
		return "slow"
	default:
		return "unknown"
	}
}

// Expulsion records the removal of a member.
type Expulsion struct {
	Member
	// Reason is 0 if the node skipped the removal by installing a full map.
	Reason Reason
	// Epoch is this node's first without the member.
	Epoch uint64
	// Time is when this node learned of the removal.
	Time time.Time
}

// ExpulsionPage lists the removals that follow a cursor, oldest first.
type ExpulsionPage struct {
	Expulsions []Expulsion
	// HasGap is set if removals may be missing, because the node has not seen every map
	// since the cursor or has forgotten some (N10).
	HasGap bool
	// Epoch is the next cursor.
	Epoch uint64
}

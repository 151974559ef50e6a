package clustertime

import (
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// WaitReason says why cluster time has not started after a full restart (T6). Its values are sent.
type WaitReason uint8

const (
	// NoWait is set if cluster time runs, or is about to.
	NoWait WaitReason = iota
	// AwaitsReadings is set until most Raft voters have sent their wall clocks.
	AwaitsReadings
	// AwaitsSynchronization is set if most clocks were synchronized before the outage, and are not now.
	AwaitsSynchronization
	// AwaitsCorrection is set if the last commit contradicts most clocks.
	AwaitsCorrection
	// AwaitsAgreement is set if the clocks contradict each other.
	AwaitsAgreement
	// AwaitsSurvivors is set if most clocks are synchronized, and far ahead of the members that have kept running (T4).
	AwaitsSurvivors
)

// String returns a sentence for operators.
func (r WaitReason) String() string {
	switch r {
	case NoWait:
		return "cluster time waits for the leader"
	case AwaitsReadings:
		return "cluster time waits for the wall clocks of most coordinators"
	case AwaitsSynchronization:
		return "cluster time waits until a time daemon has synchronized the wall clocks of most coordinators"
	case AwaitsCorrection:
		return fmt.Sprintf("cluster time waits because the wall clocks of most coordinators were over %v from it before the restart, have jumped since, or precede it now",
			MaxUnsynchronizedOffset)
	case AwaitsSurvivors:
		return fmt.Sprintf("cluster time waits because the synchronized clocks of most coordinators are over %v ahead of the nodes that have kept running; "+
			"if those nodes were paused, restart them", MaxUnsynchronizedOffset)
	default:
		return "cluster time waits because the wall clocks of the coordinators disagree"
	}
}

// Wait describes a start of cluster time that the leader has not made.
type Wait struct {
	Reason WaitReason
	// StartTime is where the present wall clocks would start it, and CommittedTime its last value before the outage.
	StartTime, CommittedTime time.Duration
}

// Code implements wire.Codable.
func (w *Wait) Code(c *wire.Codec) {
	wire.Uint(c, &w.Reason)
	wire.Int(c, &w.StartTime)
	wire.Int(c, &w.CommittedTime)
}

// IsAcceptable reports whether an operator can end the wait by accepting StartTime (T8).
func (w *Wait) IsAcceptable() bool { return w.StartTime != 0 }

// GetStep returns how far StartTime would advance cluster time.
func (w *Wait) GetStep() time.Duration { return w.StartTime - w.CommittedTime }

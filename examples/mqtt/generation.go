package main

import (
	"context"
	"fmt"
	"time"

	"github.com/roamkv/roamkv"
)

// clockTolerance covers the resolution of a socket's age and the error of cluster time.
const clockTolerance = 100 * time.Millisecond

// errPrecedesForwardStep makes the client reconnect. Its connection may have begun before or after the step, so no generation orders it correctly.
var errPrecedesForwardStep = fmt.Errorf("%w: the connection may precede a forward step of cluster time", roamkv.ErrStaleGeneration)

// computeGeneration orders a client's connections, which MQTT does not number. The kernel
// of a paused broker still accepts them, so a CONNECT can be read long after its client has
// connected elsewhere. The generation of such a delayed connection precedes its TCP
// handshake, and that of any other is the current cluster time. The epoch precedes that time.
func (s *session) computeGeneration() (generation uint64, isDelayed bool, err error) {
	// The time is read first, so that a pause before readSocketAge lowers the generation.
	connectedAt, err := s.epochs.readClusterTime(context.Background())
	if err != nil {
		return 0, false, err
	}
	age, isEstablished, err := readSocketAge(s.TCPConn, s.queueEmptyAt)
	if isDelayed = age > clockTolerance || !isEstablished; isDelayed {
		connectedAt = connectedAt.Add(-age - clockTolerance)
	}
	if isDelayed && s.epochs.mayPrecedeForwardStep(age) {
		return 0, true, errPrecedesForwardStep
	}
	return joinGeneration(s.epochs.getEpoch(age), connectedAt), isDelayed, err
}

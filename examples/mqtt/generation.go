package main

import (
	"context"
	"time"
)

// clockTolerance covers the resolution of a socket's age and the error of cluster time.
const clockTolerance = 100 * time.Millisecond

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
		connectedAt = time.UnixMilli(1) // The step would put it after later connections. A generation of 0 is not compared.
	}
	return joinGeneration(s.epochs.getEpoch(age), connectedAt), isDelayed, err
}

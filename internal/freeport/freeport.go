// Package freeport finds unused TCP ports on the loopback interface, for nodes
// whose addresses must be known before they start.
package freeport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Host is the interface on which ports are checked.
const Host = "127.0.0.1"

// Range is the ports from First up to, but not including, End.
type Range struct{ First, End int }

// Default is below the ephemeral range, so that no outgoing connection takes
// the port of a stopped node.
var Default = Range{First: 10000, End: 32000}

// Find returns the first of portCount consecutive free ports, chosen at random.
func (r Range) Find(portCount int) (int, error) {
	const maxAttempts = 100
	candidateCount := r.End - r.First - portCount + 1
	for range min(maxAttempts, candidateCount) {
		if firstPort := r.First + rand.IntN(candidateCount); Check(firstPort, portCount) == nil {
			return firstPort, nil
		}
	}
	return 0, fmt.Errorf("found no %d consecutive free ports from %d to %d", portCount, r.First, r.End-1)
}

// Check returns an error unless the portCount ports from firstPort are free.
func Check(firstPort, portCount int) error {
	for port := firstPort; port < firstPort+portCount; port++ {
		listener, err := net.Listen("tcp", FormatAddress(port))
		if err != nil {
			return err
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}

// FormatAddress returns the address of port on Host.
func FormatAddress(port int) string { return net.JoinHostPort(Host, strconv.Itoa(port)) }

// Package freeport reserves unused TCP ports on the loopback interface, for nodes
// whose addresses must be known before they start.
package freeport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"strconv"
	"sync"
	"syscall"
)

// Host is the interface on which ports are checked.
const Host = "127.0.0.1"

// Range is the ports from First up to, but not including, End.
type Range struct{ First, End int }

// Default is below the ephemeral range, so that no outgoing connection takes
// the port of a stopped node.
var Default = Range{First: 10000, End: 32000}

// reservations maps ports to UDP sockets. Each reserves the TCP port of its number in
// all processes that use this package, also while that port's node is stopped.
var reservations sync.Map

// Reserve returns the first of portCount consecutive free ports, chosen at random.
// They are reserved until Release, or until this process exits.
func (r Range) Reserve(portCount int) (int, error) {
	const maxAttempts = 100
	candidateCount := r.End - r.First - portCount + 1
	for range min(maxAttempts, candidateCount) {
		if firstPort := r.First + rand.IntN(candidateCount); tryReserve(firstPort, portCount) {
			return firstPort, nil
		}
	}
	return 0, fmt.Errorf("found no %d consecutive free ports from %d to %d", portCount, r.First, r.End-1)
}

func tryReserve(firstPort, portCount int) bool {
	for offset := range portCount {
		socket, err := net.ListenPacket("udp", FormatAddress(firstPort+offset))
		if err != nil {
			Release(firstPort, offset)
			return false
		}
		reservations.Store(firstPort+offset, socket)
	}
	isFree := Check(firstPort, portCount) == nil
	if !isFree {
		Release(firstPort, portCount)
	}
	return isFree
}

// Release ends the reservation of the portCount ports from firstPort.
func Release(firstPort, portCount int) {
	for offset := range portCount {
		if socket, found := reservations.LoadAndDelete(firstPort + offset); found {
			socket.(net.PacketConn).Close()
		}
	}
}

// Check returns an error unless the portCount ports from firstPort are free.
func Check(firstPort, portCount int) error {
	// A concurrent fork would keep the listener open until its exec. On macOS, package
	// net takes this lock itself, so a second RLock could deadlock.
	if runtime.GOOS == "linux" {
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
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

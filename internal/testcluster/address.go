package testcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
)

// pickedAddresses keeps the parallel tests of one process from sharing a port.
var pickedAddresses sync.Map

// PickAddress returns a free loopback address. Its port is below the ephemeral
// range, so no outgoing connection takes it while its node is stopped.
func PickAddress(t testing.TB) string {
	t.Helper()
	const firstPort, portCount, maxAttempts = 10000, 22000, 100
	for range maxAttempts {
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(portCount))
		if _, isTaken := pickedAddresses.LoadOrStore(address, true); isTaken {
			continue
		}
		t.Cleanup(func() { pickedAddresses.Delete(address) })
		if listener, err := net.Listen("tcp", address); err == nil && listener.Close() == nil {
			return address
		}
	}
	t.Fatalf("found no free port in %d attempts", maxAttempts)
	return ""
}

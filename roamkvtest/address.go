package roamkvtest

import (
	"sync"
	"testing"

	"github.com/roamkv/roamkv/internal/freeport"
)

// pickedPorts keeps the parallel tests of one process from sharing a port.
var pickedPorts sync.Map

// PickAddress returns a free loopback address, which no other test of this
// process gets until t ends.
func PickAddress(t testing.TB) string {
	t.Helper()
	const maxAttempts = 100
	for range maxAttempts {
		port, err := freeport.Default.Find(1)
		requireNoError(t, err)
		if _, isPicked := pickedPorts.LoadOrStore(port, true); !isPicked {
			t.Cleanup(func() { pickedPorts.Delete(port) })
			return freeport.FormatAddress(port)
		}
	}
	t.Fatalf("found no free port in %d attempts", maxAttempts)
	return ""
}

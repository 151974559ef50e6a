package roamkvtest

import (
	"testing"

	"github.com/roamkv/roamkv/internal/support/freeport"
)

// PickAddress returns a free loopback address. No other call, in any process,
// returns it until t ends.
func PickAddress(t testing.TB) string {
	t.Helper()
	port, err := freeport.Default.Reserve(1)
	requireNoError(t, err)
	t.Cleanup(func() { freeport.Release(port, 1) })
	return freeport.FormatAddress(port)
}

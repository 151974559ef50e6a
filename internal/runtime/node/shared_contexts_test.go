package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestCopiesOfSharedContextCloseWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var contexts sharedContexts
		closed := make(chan struct{})
		defer close(closed)
		// Each context frees its slot when it ends.
		for range 2 * maxSharedContexts {
			original := make(chan struct{})
			contexts.add(original, closed)
			chosen := contexts.choose(original)
			require.True(t, chosen != original)
			select {
			case <-chosen:
				t.Fatal("the copy is closed before its original")
			default:
			}

			close(original)

			<-chosen
			synctest.Wait()
		}
	})
}

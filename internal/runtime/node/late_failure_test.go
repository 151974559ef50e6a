package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestFailuresReturnAtDeadlineInOverload(t *testing.T) {
	var delay time.Duration
	synctest.Test(t, func(t *testing.T) {
		delay = measureFailures(t.Context(), newExhaustedPacer(false), 10*failuresPerProcessor, 0)
	})

	knownissue.ExpectFailure(t, "K1900", func(t knownissue.T) {
		require.Less(t, delay, time.Second, "the delay of the last failure after its deadline")
	})
}

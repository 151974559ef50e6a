package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestTakeoverIsReportedPromptlyAfterCrashOfNewHolder(t *testing.T) {
	c, handle, _ := changeRecordDuringAbsence(t, true)
	c.expel(nodeB)
	c.rejoin(nodeA)

	c.runFor(time.Second)
	isPrompt := isLost(handle)
	c.runFor(10 * time.Second)

	require.True(t, isLost(handle))
	knownissue.ExpectFailure(t, "K39", func(t knownissue.T) { require.True(t, isPrompt, "the handle outlasted its node's return by over 1 s") })
}

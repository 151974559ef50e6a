package conn

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/node"
)

// H22: a takeover counts the token of such an acquire as delivered.
func TestAcquireIsMarkedOnlyIfItsReplyIsNext(t *testing.T) {
	for _, isFirst := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			marks := make(chan bool, 1)
			client := connectUnnamedInVirtualTime(t, &virtualStore{timeout: defaultNodeTimeout, onSubmit: func(request *node.Request) {
				if acquire := request.AsAcquire(); acquire != nil {
					marks <- acquire.IsReplyNext
				}
			}})
			commands := []string{"INCR " + slowKey, "ROAM.ACQUIRE " + blockedKey}
			if isFirst {
				commands = commands[1:]
			}

			client.SendCommands(commands...)

			client.ReceiveElements(int64(len(commands)))
			require.Equal(t, isFirst, <-marks)
		})
	}
}

package node

import "github.com/roamkv/roamkv/internal/protocol/membership"

// controlLogWriter passes the core's writes to runControlLogLoop. Its buffer holds
// the one write that can be outstanding.
type controlLogWriter chan membership.LogWrite

// StartLogWrite implements membership.LogWriter.
func (w controlLogWriter) StartLogWrite(write membership.LogWrite) { w <- write }

func (n *Node) runControlLogLoop(writes controlLogWriter, log membership.Log) {
	for {
		select {
		case write := <-writes:
			n.core.FinishLogWrite(write.Run(log))
			n.flushControl()
		case <-n.closed:
			return
		}
	}
}

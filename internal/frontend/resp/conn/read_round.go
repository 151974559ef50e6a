package conn

import "github.com/roamkv/roamkv/internal/runtime/node"

// From busyCallCount calls of all connections, the node is limited by its processors rather than by round trips.
const busyCallCount = 96

// IsServerBusy reports whether the server has busyCallCount calls in progress.
func (c *Conn) IsServerBusy() bool { return c.usage.callCount.Load() >= busyCallCount }

// MayAwaitReadRound reports whether the pipeline has the time for WaitForReadRound. If not, the read is submitted with a timeout.
func (c *Conn) MayAwaitReadRound() bool {
	timeout, err := c.Library.GetCallTimeout(c.countUnreadBytes())
	return err == nil && (timeout == 0 || timeout >= node.MaxReadRoundTime)
}

// WaitForReadRound starts no command meanwhile, so that no write overtakes the read. The earlier calls continue.
func (c *Conn) WaitForReadRound(round node.ReadRound) {
	c.flushNode()
	c.mutex.Unlock()
	defer c.mutex.Lock()
	<-round
}

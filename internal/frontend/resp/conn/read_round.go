package conn

import "github.com/roamkv/roamkv/internal/runtime/node"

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

package resp

import (
	"slices"
	"time"
)

// This file repeats the replies of ROAM.LOST that may not have arrived (N8). That command has
// no cursor, so the only confirmation is the next command on the same connection.

const (
	// confirmationTimeout is how long an open connection has before another one may get its notices.
	confirmationTimeout = time.Second
	// A client that closes its connection after each call never confirms, so repeats are limited.
	// A reset is evidence of a loss, and has the higher limit.
	maxRepeats           = 1
	maxRepeatsAfterReset = 16
	// maxUnconfirmedDeliveries bounds the deliveries of a server, of which it drops the oldest.
	maxUnconfirmedDeliveries = maxNoticeQueues
)

// delivery is an unconfirmed reply of ROAM.LOST. The mutex of noticeQueues guards isDue.
type delivery struct {
	queueName string
	notices   []notice
	// repeatCount counts the earlier deliveries of the notices, and resetCount those of them that a reset ended.
	repeatCount, resetCount int
	// isDue is set once the next call may repeat the notices.
	isDue, isReset bool
	// endOffset is the end of the reply in the socket's output. The connection's mutex guards it.
	endOffset int64
}

// addDelivery requires the mutex.
func (n *noticeQueues) addDelivery(added *delivery) *delivery {
	if len(n.deliveries) == maxUnconfirmedDeliveries {
		if oldest := n.deliveries[0]; oldest.isDue {
			n.recordGap(oldest.queueName)
		}
		n.deliveries = slices.Delete(n.deliveries, 0, 1)
	}
	n.deliveries = append(n.deliveries, added)
	time.AfterFunc(confirmationTimeout, func() { n.scheduleRepeat(added, false) })
	return added
}

// takeRepeat returns a new delivery of the oldest notices of a queue that are due, or nil. It requires the mutex.
func (n *noticeQueues) takeRepeat(name string) *delivery {
	index := slices.IndexFunc(n.deliveries, func(d *delivery) bool { return d.isDue && d.queueName == name })
	if index < 0 {
		return nil
	}
	previous := n.deliveries[index]
	n.deliveries = slices.Delete(n.deliveries, index, index+1)
	repeat := &delivery{queueName: name, notices: previous.notices, repeatCount: previous.repeatCount + 1, resetCount: previous.resetCount}
	if previous.isReset {
		repeat.resetCount++
	}
	return n.addDelivery(repeat)
}

// scheduleRepeat reports whether the limits allow a repeat of unconfirmed.
func (n *noticeQueues) scheduleRepeat(unconfirmed *delivery, isReset bool) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if isReset && unconfirmed.resetCount < maxRepeatsAfterReset || unconfirmed.repeatCount-unconfirmed.resetCount < maxRepeats {
		unconfirmed.isDue, unconfirmed.isReset = true, unconfirmed.isReset || isReset
		n.wakeReaders()
	}
	return unconfirmed.isDue
}

func (n *noticeQueues) removeDelivery(removed *delivery) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.deliveries = slices.DeleteFunc(n.deliveries, func(d *delivery) bool { return d == removed })
}

// The methods below require the connection's mutex.

// trackDelivery follows the reply that has the notices of sent.
func (c *connection) trackDelivery(sent *delivery) {
	sent.endOffset = c.socket.acceptedBytes.Load() + int64(len(c.output.buffer))
	c.deliveries = append(c.deliveries, sent)
}

// confirmDeliveries follows new input.
func (c *connection) confirmDeliveries() {
	for len(c.deliveries) > 0 && c.deliveries[0].endOffset <= c.socket.sentBytes.Load() {
		c.server.notices.removeDelivery(c.deliveries[0])
		c.deliveries[0], c.deliveries = nil, c.deliveries[1:]
	}
}

// repeatDeliveries follows the connection's last reply.
func (c *connection) repeatDeliveries(isReset bool) {
	for _, unconfirmed := range c.deliveries {
		if !c.server.notices.scheduleRepeat(unconfirmed, isReset) {
			c.server.notices.removeDelivery(unconfirmed)
		}
	}
	c.deliveries = nil
}

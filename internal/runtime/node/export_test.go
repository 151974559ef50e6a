package node

import "time"

// StartOnFileSystem lets tests inject faults into the data directory.
var StartOnFileSystem = startOnFileSystem

// SetControlHook sets Node.controlHook.
func (n *Node) SetControlHook(hook func()) { n.controlHook.Store(&hook) }

// SetDataLoopbackBusy acts as a goroutine that starts or stops delivering the data
// lane's frames. It returns false if the loopback was already in that state.
func (n *Node) SetDataLoopbackBusy(isBusy bool) (hasChanged bool) {
	queues := n.dataLoopback.queues
	for index := range queues {
		queues[index].mutex.Lock()
		defer queues[index].mutex.Unlock()
		if queues[index].delivering == isBusy {
			return false
		}
	}
	for index := range queues {
		if queues[index].delivering = isBusy; !isBusy {
			n.dataLoopback.markPending(index)
		}
	}
	return true
}

// DelayLivenessReplies makes the node confirm every liveness query, after delay.
func (n *Node) DelayLivenessReplies(delay time.Duration) {
	n.queries.HandleTopic("liveness", func(string) any {
		time.Sleep(delay)
		return map[string]any{"Incarnation": n.Self()}
	})
}

// GetReadDelay returns the delay of reads that the node reports to the leader.
func (n *Node) GetReadDelay() time.Duration { return n.core.GetLinkMonitor().GetReport().ReadDelay }

// LacksMembers is lacksMembers.
func LacksMembers(n *Node) bool { return lacksMembers(n) }

// HasCapacityUnderLoad is the pacer's check of spare capacity, while the processors have no idle time.
func HasCapacityUnderLoad(n *Node) bool { return newCapacityCheck(n)(time.Hour) }

// IsBacklogged reports whether requests wait for slots.
func IsBacklogged(n *Node) bool { return n.core.IsBacklogged() }

// PollAllContexts keeps further calls from watching their contexts, as on a busy node. It also keeps delayed failures from returning.
func (n *Node) PollAllContexts() { n.failures.isDelaying.Store(true) }

package replication

import "github.com/roamkv/roamkv/internal/model/clustermap"

// No timeout suits every size of reply on every link. If a late reply were useless, each
// attempt would add one to the link's queue, and the copy would never finish (R5).

// maxLateTimeoutFactor limits a timeout that late replies have extended, as a multiple of MaxCopyTimeout.
const maxLateTimeoutFactor = 32

// overdueExchanges describes the requests of a copyTask that have timed out since it
// last stored a copy or finished a page.
type overdueExchanges struct {
	// Their ids are from firstID, which is 0 if there are none, to lastID.
	firstID, lastID uint64
	// pages holds, for each source, the page of the last fetch from it.
	pages map[clustermap.Incarnation]copyPage
}

func (t *copyTask) recordTimeout() {
	if t.overdue.firstID == 0 {
		t.overdue = overdueExchanges{firstID: t.exchangeID, pages: map[clustermap.Incarnation]copyPage{}}
	}
	t.overdue.lastID = t.exchangeID
	if t.page.compared {
		t.overdue.pages[t.page.fetches[0].source] = t.page
	}
}

// findOverdueTask returns the task in which exchange has timed out, or nil. Copy data
// under another number is discarded (R2).
func (v *Voter) findOverdueTask(exchange Exchange) *copyTask {
	if int(exchange.Partition) >= len(v.partitions) {
		return nil
	}
	task := v.partitions[exchange.Partition].copy
	if task == nil || task.configuration.ConfigNumber != exchange.ConfigNumber ||
		task.overdue.firstID == 0 || exchange.ID < task.overdue.firstID || exchange.ID > task.overdue.lastID {
		return nil
	}
	return task
}

// findOverdueComparison returns the task whose comparison has timed out and awaits its repetition, or nil.
func (v *Voter) findOverdueComparison(exchange Exchange) *copyTask {
	if task := v.findOverdueTask(exchange); task != nil && task.page.request != nil && task.page.request.Exchange == exchange {
		return task
	}
	return nil
}

// isComparisonQueued reports whether the request of page, or its reply, may still wait in the link of a
// demoted source (B4). A repetition would add a second reply to that queue.
func (v *Voter) isComparisonQueued(page *copyPage, source clustermap.Incarnation) bool {
	sentAt, wasSent := page.sentAt[source]
	return wasSent && !v.clusterMap.IsHealthyVoter(source) && !v.host.HasConsumed(source, sentAt)
}

// resumeOverdueFetch returns the task that can use a late reply, or nil. The task abandons its
// present attempt for the page of that fetch, whose comparison holds while the number is current (R6).
func (v *Voter) resumeOverdueFetch(from clustermap.Incarnation, reply *FetchReply) *copyTask {
	task := v.findOverdueTask(reply.Exchange)
	if task == nil {
		return nil
	}
	page := task.overdue.pages[from]
	if !page.isAnsweredBy(reply) {
		v.extendCopyTimeout(reply.Exchange)
		return nil
	}
	task.page = page
	return task
}

// extendCopyTimeout takes the exchange of a reply that is discarded. If that is late, its
// source is alive, so the next attempt may wait longer than MaxCopyTimeout.
func (v *Voter) extendCopyTimeout(exchange Exchange) {
	if task := v.findOverdueTask(exchange); task != nil && task.timeout >= v.config.MaxCopyTimeout {
		task.timeout = min(2*task.timeout, maxLateTimeoutFactor*v.config.MaxCopyTimeout)
	}
}

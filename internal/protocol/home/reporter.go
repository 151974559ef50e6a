package home

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file tells homes which records the node owns (O8), and which not (O11).

const (
	// A page is hedged after minHedgeDelay, or hedgeDelayPerMember for each member, since all may dial its home then.
	minHedgeDelay       = 100 * time.Millisecond
	hedgeDelayPerMember = 2 * time.Millisecond
	// If more than maxHedgedHomes are late, the cause is not their links.
	maxHedgedHomes = 4
)

// pendingReport is the snapshot of this node's records in one partition that
// the new home has yet to acknowledge.
type pendingReport struct {
	nextPage lookup.PageID
	home     clustermap.Incarnation
	claims   []lookup.Claim
	timer    lookup.RetryTimer
	// hedgeAt is when nextPage is also sent on the bulk lane, or 0 if it has been.
	hedgeAt time.Duration
}

// Reporter tells homes what one incarnation owns. It is not safe for concurrent use. All times are monotonic.
type Reporter struct {
	config     Config
	self       clustermap.Incarnation
	clusterMap *clustermap.Map
	network    lookup.Network
	reports    []*pendingReport
}

// NewReporter returns the Reporter of self, which needs a map before any other call.
func NewReporter(config Config, self clustermap.Incarnation, network lookup.Network) *Reporter {
	return &Reporter{config: config, self: self, network: network}
}

// InstallMap reports the records of the partitions whose home term has changed.
func (r *Reporter) InstallMap(next *clustermap.Map, changed []clustermap.PartitionID, listClaims func(clustermap.PartitionID) []lookup.Claim, now time.Duration) {
	r.clusterMap = next
	r.reports = slices.DeleteFunc(r.reports, func(pending *pendingReport) bool {
		return pending.nextPage.Term != r.clusterMap.Partitions[pending.nextPage.Partition].HomeTerm
	})
	self := r.clusterMap.FindMember(r.self)
	earlierCount := len(r.reports)
	for _, id := range changed {
		if partition := r.clusterMap.Partitions[id]; self != nil && partition.Home != 0 && mustReport(r.clusterMap, self, partition) {
			r.reports = append(r.reports, &pendingReport{nextPage: lookup.PageID{Partition: id, Term: partition.HomeTerm}, home: partition.Home, claims: listClaims(id)})
		}
	}
	if len(r.reports) == earlierCount {
		return
	}
	slices.SortStableFunc(r.reports, func(a, b *pendingReport) int { return cmp.Compare(a.home, b.home) })
	r.SendDueReports(now)
}

// SendDueReports sends the next page of each report that is due. A rebuild waits for the slowest of
// all links to its home, so a page that is late on the data lane is sent once more on the bulk lane.
func (r *Reporter) SendDueReports(now time.Duration) {
	if len(r.reports) == 0 {
		return
	}
	isSlow := lookup.IsSlowMember(r.clusterMap, r.self)
	hedgeDelay := max(minHedgeDelay, time.Duration(len(r.clusterMap.Members))*hedgeDelayPerMember)
	r.sendPages(lookup.Report{IsCompressed: isSlow}, func(pending *pendingReport) bool {
		if !pending.timer.IsDue(now, r.network, pending.home) {
			return false
		}
		if pending.timer.Interval == 0 {
			pending.hedgeAt = now + hedgeDelay
		}
		pending.timer.Schedule(now, r.config.Backoff)
		return true
	})
	// In a large cluster, a home that is late would get a handshake from every member, and stay late.
	if r.clusterMap.GetSizeFactor() > 1 || isSlow || r.countHomes() > maxHedgedHomes {
		return
	}
	r.sendPages(lookup.Report{IsHedge: true}, func(pending *pendingReport) bool {
		isLate := pending.hedgeAt != 0 && now >= pending.hedgeAt
		if isLate {
			pending.hedgeAt = 0
		}
		return isLate
	})
}

// countHomes returns how many homes have yet to acknowledge a page.
func (r *Reporter) countHomes() (homeCount int) {
	for index := range r.reports {
		if r.isLastForHome(index) {
			homeCount++
		}
	}
	return homeCount
}

// isLastForHome relies on the reports being sorted by home.
func (r *Reporter) isLastForHome(index int) bool {
	return index+1 == len(r.reports) || r.reports[index+1].home != r.reports[index].home
}

// sendPages sends the next page of each report that matches isDue, in copies of message. Those for one home share them.
func (r *Reporter) sendPages(message lookup.Report, isDue func(*pendingReport) bool) {
	keyCount := 0
	sendMessage := func(home clustermap.Incarnation) {
		r.network.Send(home, new(message))
		message.Pages, keyCount = nil, 0
	}
	for index, pending := range r.reports {
		if isDue(pending) {
			count := min(len(pending.claims), r.config.MaxKeysPerMessage)
			if keyCount+count > r.config.MaxKeysPerMessage {
				sendMessage(pending.home)
			}
			message.Pages = append(message.Pages, lookup.ReportPage{
				ID: pending.nextPage, Claims: pending.claims[:count], IsLast: count == len(pending.claims),
			})
			keyCount += count
		}
		if len(message.Pages) > 0 && r.isLastForHome(index) {
			sendMessage(pending.home)
		}
	}
}

// HandleReportAck sends the pages that follow those in message.
func (r *Reporter) HandleReportAck(message *lookup.ReportAck, now time.Duration) {
	hasNextPage := false
	r.reports = slices.DeleteFunc(r.reports, func(pending *pendingReport) bool {
		if !slices.Contains(message.Pages, pending.nextPage) {
			return false
		}
		if len(pending.claims) <= r.config.MaxKeysPerMessage {
			return true
		}
		pending.claims = pending.claims[r.config.MaxKeysPerMessage:]
		pending.nextPage.Index++
		pending.timer, hasNextPage = lookup.RetryTimer{}, true
		return false
	})
	if hasNextPage {
		r.SendDueReports(now)
	}
}

// SendDisowns tells the homes that this node does not hold the given records.
func (r *Reporter) SendDisowns(absent ...lookup.Claim) {
	if len(absent) == 0 {
		return
	}
	claims := claimsByNode{}
	for _, named := range absent {
		if home := r.clusterMap.Partitions[r.clusterMap.HashKey(named.Key)].Home; home != 0 {
			claims[home] = append(claims[home], named)
		}
	}
	claims.visitChunks(r.config.MaxKeysPerMessage, func(home clustermap.Incarnation, chunk []lookup.Claim) {
		r.network.Send(home, &lookup.Disown{Claims: chunk})
	})
}

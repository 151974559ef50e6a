package home

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file tells homes which records the node owns (O8), and which not (O11).

// pendingReport is the snapshot of this node's records in one partition that
// the new home has yet to acknowledge.
type pendingReport struct {
	nextPage lookup.PageID
	home     clustermap.Incarnation
	claims   []lookup.Claim
	timer    lookup.RetryTimer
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

// SendDueReports sends the next page of each report that is due. Reports are
// sorted by home, so that those for one home share a message.
func (r *Reporter) SendDueReports(now time.Duration) {
	var message lookup.Report
	keyCount := 0
	sendPages := func(home clustermap.Incarnation) {
		r.network.Send(home, &lookup.Report{IsCompressed: lookup.IsSlowMember(r.clusterMap, r.self), Pages: message.Pages})
		message.Pages, keyCount = nil, 0
	}
	for index, pending := range r.reports {
		if pending.timer.IsDue(now, r.network, pending.home) {
			pending.timer.Schedule(now, r.config.Backoff)
			count := min(len(pending.claims), r.config.MaxKeysPerMessage)
			if keyCount+count > r.config.MaxKeysPerMessage {
				sendPages(pending.home)
			}
			message.Pages = append(message.Pages, lookup.ReportPage{
				ID: pending.nextPage, Claims: pending.claims[:count], IsLast: count == len(pending.claims),
			})
			keyCount += count
		}
		isLastForHome := index+1 == len(r.reports) || r.reports[index+1].home != pending.home
		if len(message.Pages) > 0 && isLastForHome {
			sendPages(pending.home)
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

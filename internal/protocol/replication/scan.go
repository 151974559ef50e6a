package replication

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// The errors of Scan. A scan changes nothing, so all of them allow a retry.
var (
	ErrScanTimeout  = errors.New("no quorum answered the scan before its timeout")
	ErrTooManyScans = errors.New("too many scans are outstanding")
	ErrClosed       = errors.New("replication client is closed")
)

// ScanOptions select what the voters send.
type ScanOptions struct {
	// Prefix omits the keys that do not start with it.
	Prefix     string
	WithValues bool
}

// ScanPage is one page of a partition's records.
type ScanPage struct {
	// Entries has no tombstones. It may be empty although Done is false. Copies
	// have only a Header, and a Value if values were requested.
	Entries []Entry
	// Retained has the page's tombstones that have a Deadline. Their values may
	// hold state that outlives a deletion, such as locks.
	Retained []Entry
	// Doubtful has the highest copies that may never commit. Only the owner of
	// such a key knows its state (R16). They may lack their values.
	Doubtful []Entry
	// NextKey is the afterKey of the next page, unless Done is set.
	NextKey string
	Done    bool
}

// AddCommitted adds entry to Entries or Retained, unless nothing of its record remains.
func (p *ScanPage) AddCommitted(entry Entry) {
	if !entry.Copy.Tombstone {
		p.Entries = append(p.Entries, entry)
	} else if entry.Copy.Deadline != 0 {
		p.Retained = append(p.Retained, entry)
	}
}

// scan is the part of a request that only scans need.
type scan struct {
	options             ScanOptions
	startedAt, deadline time.Duration
	done                func(ScanPage, error)
	replies             []*ScanReply
	// headerVoter is a demoted voter that is asked for no values, or 0. headerReply is its reply.
	headerVoter clustermap.Incarnation
	headerReply *ScanReply
}

// Scan reads one page of the keys above afterKey from the voters, and moves
// no record. An empty afterKey starts the partition. done is called exactly
// once, inside Scan only if the scan is refused. It may call the Client.
func (c *Client) Scan(partition clustermap.PartitionID, afterKey string, options ScanOptions, timeout time.Duration, done func(ScanPage, error)) {
	switch {
	case c.closed:
		done(ScanPage{}, ErrClosed)
	case int(partition) >= len(c.clusterMap.Partitions):
		done(ScanPage{}, fmt.Errorf("partition is %d, expected less than %d", partition, len(c.clusterMap.Partitions)))
	case len(c.scans) >= c.config.MaxScans:
		done(ScanPage{}, fmt.Errorf("%w: MaxScans is %d", ErrTooManyScans, c.config.MaxScans))
	default:
		c.lastScanID++
		now := c.sender.Now().Monotonic
		state := &scan{options: options, startedAt: now, deadline: now + timeout, done: done}
		if options.WithValues {
			state.headerVoter = c.selectHeaderVoter(partition)
		}
		c.scans[c.lastScanID] = c.startRequest(request{kind: scanKind, partition: partition, key: afterKey, id: c.lastScanID, scan: state})
	}
}

// selectHeaderVoter returns a demoted voter of partition, or 0. Its values would set the pace of the scan.
// A copy that is not doubtful is on a majority, so another voter sends its value (R16).
func (c *Client) selectHeaderVoter(partition clustermap.PartitionID) clustermap.Incarnation {
	voters := c.clusterMap.Partitions[partition].Voters
	for _, voter := range voters {
		if len(voters) > 1 && c.clusterMap.IsMember(voter.Incarnation) && !c.clusterMap.IsHealthyVoter(voter.Incarnation) {
			return voter.Incarnation
		}
	}
	return 0
}

func (c *Client) handleScanReply(from clustermap.Incarnation, reply *ScanReply) {
	outstanding := c.scans[reply.ID]
	if outstanding == nil || !c.countReply(outstanding, from, reply.ConfigNumber) {
		return
	}
	outstanding.scan.replies = append(outstanding.scan.replies, reply)
	if from == outstanding.scan.headerVoter {
		outstanding.scan.headerReply = reply
	}
	if !c.hasScanQuorum(outstanding) {
		return
	}
	if !slices.ContainsFunc(c.listSilentVoters(outstanding), c.isResponsive) {
		c.finishScanWithPage(outstanding)
		return
	}
	// The wait grows with the voters' load, since doubts would add to it. Owners need the rest of the timeout.
	now, state := c.sender.Now().Monotonic, outstanding.scan
	outstanding.retransmitAt = now + min(2*max(c.config.RetransmitTimeout, now-state.startedAt), (state.deadline-now)/2)
	heap.Fix(&c.queue, outstanding.queueIndex)
}

// hasScanQuorum needs a write quorum, because a read quorum may be lagging former voters.
// It shows every write that committed before the scan, as for a read (O7).
func (c *Client) hasScanQuorum(outstanding *request) bool {
	return outstanding.replied.hasMajorities(c.getConfiguration(outstanding))
}

func (c *Client) listSilentVoters(outstanding *request) (silent []clustermap.Incarnation) {
	for index, voter := range c.getConfiguration(outstanding).Voters {
		if !outstanding.replied.voters.contains(index) {
			silent = append(silent, voter.Incarnation)
		}
	}
	return silent
}

func (c *Client) isResponsive(voter clustermap.Incarnation) bool {
	return c.clusterMap.IsMember(voter) && !c.sender.IsCongested(voter)
}

func (c *Client) finishScanWithPage(finished *request) {
	hasAllVoters, voterCount := len(c.listSilentVoters(finished)) == 0, len(c.getConfiguration(finished).Voters)
	if replies, index := finished.scan.replies, slices.Index(finished.scan.replies, finished.scan.headerReply); index >= 0 {
		// Of equal copies, the merge takes that of the earliest reply.
		replies[index], replies[len(replies)-1] = replies[len(replies)-1], replies[index]
		hasAllVoters = hasAllVoters && voterCount > 1
	}
	c.finishScan(finished, mergeScanReplies(finished.scan.replies, voterCount, hasAllVoters), nil)
}

func (c *Client) finishScan(finished *request, page ScanPage, err error) {
	done := finished.scan.done
	c.removeRequest(finished)
	done(page, err)
}

// mergeScanReplies ends the page where the first truncated reply ends, because
// the quorum has not answered for the keys above that. Unless isComplete, every key is
// doubtful, since a voter may not have reported a write-back that undoes it (R16).
func mergeScanReplies(replies []*ScanReply, voterCount int, isComplete bool) ScanPage {
	page, isUnsettled := ScanPage{Done: true}, map[string]bool{}
	var entries []Entry
	for _, reply := range replies {
		entries = append(entries, reply.Entries...)
		for _, key := range reply.UnsettledKeys {
			isUnsettled[key] = true
		}
		if reply.Truncated {
			if lastKey := reply.Entries[len(reply.Entries)-1].Key; page.Done || lastKey < page.NextKey {
				page.NextKey, page.Done = lastKey, false
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b Entry) int {
		return cmp.Or(strings.Compare(a.Key, b.Key), b.Copy.Version.Compare(a.Copy.Version))
	})
	page.Entries = entries[:0]
	for rest := entries; len(rest) > 0 && (page.Done || rest[0].Key <= page.NextKey); {
		highest, copyCount := rest[0], 0
		for ; len(rest) > 0 && rest[0].Key == highest.Key; rest = rest[1:] {
			if rest[0].Copy.Version == highest.Copy.Version {
				copyCount++
			}
		}
		if !isComplete || copyCount < clustermap.WriteQuorumSize(voterCount) || isUnsettled[highest.Key] {
			page.Doubtful = append(page.Doubtful, highest)
		} else {
			page.AddCommitted(highest)
		}
	}
	return page
}

// minScanKeys keeps a truncated page from ending at the empty key, which as an
// afterKey would start the partition again.
const minScanKeys = 2

func (v *Voter) handleScan(from clustermap.Incarnation, message *ScanRequest) {
	configuration := v.checkConfigNumber(from, message.Partition, message.ConfigNumber)
	if configuration == nil || !v.servesWrites(configuration) {
		return
	}
	if !v.servesReads(configuration) {
		// A member of Next confirms the number. Its copies may predate a purge.
		v.host.Send(from, wire.BulkLane, &ScanReply{Exchange: message.Exchange})
		return
	}
	maxKeys := max(v.config.MaxPageKeys, minScanKeys)
	keys := v.findLowestKeys(message.Partition, message.Prefix, message.AfterKey, maxKeys+1)
	v.scans.budget.spend(partitionCost + len(keys)*scannedKeyCost)
	v.startPage(&pageBuilder{
		request:      requestID{from: from, kind: KindScanRequest, exchange: message.Exchange},
		keys:         keys[:min(len(keys), maxKeys)],
		minKeyCount:  minScanKeys,
		needsValue:   func(held versioned.Header) bool { return message.WithValues && (!held.Tombstone || held.Deadline != 0) },
		checkRequest: func() bool { return v.checkConfigNumber(from, message.Partition, message.ConfigNumber) != nil },
		sendReply: func(entries []Entry) {
			// A scan does not use these fields, which can be several times as large as the value.
			for index := range entries {
				entries[index].Copy.Metadata, entries[index].Copy.Log = "", versioned.Log{}
			}
			v.host.Send(from, wire.BulkLane, &ScanReply{
				Exchange: message.Exchange, Entries: entries, Truncated: len(entries) < len(keys),
				UnsettledKeys: v.listUnsettledKeys(message.Partition, entries, message.WithValues),
			})
		},
	})
}

// findLowestKeys returns, in order, the limit lowest keys with prefix above afterKey.
// It prunes as it goes, so that it never sorts a whole large partition.
func (v *Voter) findLowestKeys(partition clustermap.PartitionID, prefix, afterKey string, limit int) []string {
	var keys []string
	pruned := false
	v.store.Range(uint32(partition), func(key string, _ versioned.Header) bool {
		v.scans.budget.spend(1)
		if strings.HasPrefix(key, prefix) && (afterKey == "" || key > afterKey) && (!pruned || key < keys[limit-1]) {
			keys = append(keys, key)
		}
		if len(keys) == 2*limit {
			slices.Sort(keys)
			keys, pruned = keys[:limit], true
		}
		return true
	})
	slices.Sort(keys)
	return keys[:min(len(keys), limit)]
}

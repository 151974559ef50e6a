package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/support/collections"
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
	// Filter applies to the Entries and the Retained of a page, but not to its Doubtful.
	Filter ScanFilter
	// Changes, if not zero, selects the keys that were written in that window (F3). Entries then has their values,
	// their metadata and their tombstones. It needs WithValues and a zero Filter.
	Changes TimeWindow
	// IsRestore marks the scan of a restore or a mirror, which a cluster that awaits those does not refuse (M10).
	IsRestore bool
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

	// keepsTombstones is set for ScanOptions.Changes.
	keepsTombstones bool
}

// AddCommitted adds entry to Entries or Retained, unless nothing of its record remains.
func (p *ScanPage) AddCommitted(entry Entry) {
	if !entry.Copy.Tombstone || p.keepsTombstones {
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
	// replies has the reply of each of request.sources.
	replies []*ScanReply
	// headerSource is a demoted source that is asked for no values, or 0.
	headerSource clustermap.Incarnation
	// valueSource, if not 0, is the only source that is asked for values. It has every committed write.
	valueSource clustermap.Incarnation
	// isFilteredByVoters is false if the Client applies options.Filter itself (R16).
	isFilteredByVoters bool
}

func (s *scan) needsValues() bool {
	return s.options.WithValues || s.options.Filter.NeedsValue() && !s.isFilteredByVoters
}

func (r *request) makeScanRequest(target clustermap.Incarnation) *ScanRequest {
	message := &ScanRequest{
		Exchange: Exchange{Partition: r.partition, ConfigNumber: r.number, ID: r.id},
		AfterKey: r.key, Prefix: r.scan.options.Prefix, WithValues: r.scan.needsValues() && target != r.scan.headerSource,
		Changes: r.scan.options.Changes,
	}
	if r.scan.valueSource != 0 {
		message.WithValues = target == r.scan.valueSource
	}
	if r.scan.isFilteredByVoters {
		message.Filter = r.scan.options.Filter
	}
	return message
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
	case len(c.scans) >= c.config.MaxScans && len(c.queuedScans) >= c.config.MaxQueuedScans:
		done(ScanPage{}, fmt.Errorf("%w: MaxScans is %d, and MaxQueuedScans is %d", ErrTooManyScans, c.config.MaxScans, c.config.MaxQueuedScans))
	default:
		state := &scan{options: options, deadline: c.sender.Now().Monotonic + timeout, done: done}
		c.queuedScans = append(c.queuedScans, queuedScan{partition, afterKey, state})
		c.startQueuedScans()
	}
}

// queuedScan waits until fewer than Config.MaxScans are outstanding.
type queuedScan struct {
	partition clustermap.PartitionID
	afterKey  string
	*scan
}

func (c *Client) startQueuedScans() {
	for len(c.queuedScans) > 0 && len(c.scans) < c.config.MaxScans {
		next := collections.TakeFirst(&c.queuedScans)
		next.startedAt = c.sender.Now().Monotonic
		c.startRequest(request{kind: scanKind, partition: next.partition, key: next.afterKey, scan: next.scan})
	}
}

// failQueuedScans fails those whose deadline is at most until.
func (c *Client) failQueuedScans(until time.Duration, err error) {
	var failed []*scan
	c.queuedScans = slices.DeleteFunc(c.queuedScans, func(queued queuedScan) bool {
		if queued.deadline <= until {
			failed = append(failed, queued.scan)
		}
		return queued.deadline <= until
	})
	for _, state := range failed {
		state.done(ScanPage{}, err)
	}
}

// beginScanAttempt takes a new id, since a reply to an earlier attempt may lack values or keys that this one requests (R16).
func (c *Client) beginScanAttempt(scanning *request) {
	delete(c.scans, scanning.id)
	c.lastScanID++
	scanning.id = c.config.Shard.MakeID(c.lastScanID)
	c.scans[scanning.id] = scanning
	scanning.scan.isFilteredByVoters = canVotersFilter(c.clusterMap, c.getConfiguration(scanning))
	scanning.scan.valueSource = c.selectValueSource(scanning)
	scanning.scan.replies, scanning.scan.headerSource = nil, c.selectHeaderSource(scanning)
}

// selectHeaderSource returns a demoted source of scanning, or 0. Its values would set the pace of the scan.
// A copy that is not doubtful is on every member of a set, so another sends its value (R16).
func (c *Client) selectHeaderSource(scanning *request) clustermap.Incarnation {
	sources := listSources(c.clusterMap, c.getConfiguration(scanning))
	for _, source := range sources {
		if scanning.scan.valueSource == 0 && scanning.scan.needsValues() && len(sources) > 1 && source.Demotion.DelaysQuorums() {
			return source.Incarnation
		}
	}
	return 0
}

func (c *Client) handleScanReply(from clustermap.Incarnation, reply *ScanReply) {
	outstanding := c.scans[reply.ID]
	if outstanding == nil || !c.countSource(outstanding, from, reply.ConfigNumber, reply.Marks) {
		return
	}
	outstanding.scan.replies = append(outstanding.scan.replies, reply)
	if !c.hasScanQuorum(outstanding) {
		return
	}
	if !c.awaitsSettlingSource(outstanding) {
		c.finishScanWithPage(outstanding)
		return
	}
	// The wait grows with the voters' load, since doubts would add to it. Owners need the rest of the timeout.
	now, state := c.sender.Now().Monotonic, outstanding.scan
	outstanding.retransmitAt = now + min(2*max(c.config.RetransmitTimeout, now-state.startedAt), (state.deadline-now)/2)
	c.requests.reschedule(outstanding)
}

// hasScanQuorum also needs every voter, because any fewer may lack a map in which a later set has committed writes (R2).
func (c *Client) hasScanQuorum(outstanding *request) bool {
	// A partition has no voters before the first placement.
	return len(outstanding.sources) > 0 && outstanding.replied.isComplete(c.getConfiguration(outstanding)) && c.hasReadQuorum(outstanding)
}

// awaitsSettlingSource reports whether a continuous member, without which keys may be doubtful, is likely to answer.
func (c *Client) awaitsSettlingSource(scanning *request) bool {
	for _, set := range c.getConfiguration(scanning).ListSets() {
		for index := range set.Members {
			replica := &set.Members[index]
			member := c.clusterMap.FindNode(replica)
			if member != nil && replica.IsContinuous(member) && findSource(scanning.sources, member.Incarnation) < 0 && !c.sender.IsCongested(member.Incarnation) {
				return true
			}
		}
	}
	return false
}

// settlingSet is a set whose members have all answered as continuous, but for discontinued ones.
// Every load reads one of those members, and so finds a copy that all of them hold (R16).
type settlingSet struct {
	// members is a mask of the sources.
	members replicaMask
	isOpen  bool
}

func (c *Client) listSettlingSets(scanning *request) (sets []settlingSet) {
	configuration, headerIndex := c.getConfiguration(scanning), findSource(scanning.sources, scanning.scan.headerSource)
	// A later set may have a later commit outside the window, which no reply would then show (F3).
	needsOpenSet := !scanning.scan.options.Changes.IsZero() && scanning.scan.valueSource == 0
	for setIndex, set := range configuration.ListSets() {
		mask, isComplete, hasValues := replicaMask(0), true, false
		for _, replica := range set.Members {
			index := slices.IndexFunc(scanning.sources, func(source clustermap.Source) bool { return replica.IsContinuous(source.Member) })
			if index >= 0 && index < maskBitCount {
				mask, hasValues = mask|1<<index, hasValues || index != headerIndex
			} else if !replica.IsDiscontinued {
				isComplete = false
			}
		}
		if isOpen := setIndex == len(configuration.ClosedSets); isComplete && hasValues && (isOpen || !needsOpenSet) {
			sets = append(sets, settlingSet{mask, isOpen})
		}
	}
	return sets
}

func (c *Client) finishScanWithPage(finished *request) {
	replies, sources := finished.scan.replies, finished.sources
	if index, last := findSource(sources, finished.scan.headerSource), len(sources)-1; index >= 0 {
		// Of equal copies, the merge takes that of the earliest reply.
		replies[index], replies[last] = replies[last], replies[index]
		sources[index], sources[last] = sources[last], sources[index]
	}
	if first := findSource(sources, finished.scan.valueSource); first > 0 {
		replies[first], replies[0] = replies[0], replies[first]
		sources[first], sources[0] = sources[0], sources[first]
	}
	page := mergeScanReplies(replies, c.listSettlingSets(finished), !finished.scan.options.Changes.IsZero())
	c.applyLocalFilter(finished.scan, &page)
	c.finishScan(finished, page, nil)
}

func (c *Client) finishScan(finished *request, page ScanPage, err error) {
	done := finished.scan.done
	c.removeRequest(finished)
	c.startQueuedScans()
	done(page, err)
}

// scannedEntry is an entry of one reply. settledOn has the bit of that reply, unless it names the entry as unsettled.
// lateOn has that bit if it names the entry as late.
type scannedEntry struct {
	*Entry
	settledOn, lateOn replicaMask
}

// mergeScanReplies ends the page where the first truncated reply ends, because the quorum has not answered for
// the keys above that. A key is doubtful unless its highest copy is settled on all replies of one of settlingSets (R16).
func mergeScanReplies(replies []*ScanReply, settlingSets []settlingSet, keepsTombstones bool) ScanPage {
	page := ScanPage{Done: true, keepsTombstones: keepsTombstones}
	var entries []scannedEntry
	for replyIndex, reply := range replies {
		isUnsettled := map[string]bool{}
		for _, key := range reply.UnsettledKeys {
			isUnsettled[key] = true
		}
		for index := range reply.Entries {
			entry := scannedEntry{Entry: &reply.Entries[index]}
			if !isUnsettled[entry.Key] {
				entry.settledOn = 1 << replyIndex
			}
			if _, isLate := slices.BinarySearch(reply.LateKeys, entry.Key); isLate {
				entry.lateOn = 1 << replyIndex
			}
			entries = append(entries, entry)
		}
		if reply.Truncated && (page.Done || reply.LastKey < page.NextKey) {
			page.NextKey, page.Done = reply.LastKey, false
		}
	}
	slices.SortStableFunc(entries, func(a, b scannedEntry) int {
		return cmp.Or(strings.Compare(a.Key, b.Key), b.Copy.Version.Compare(a.Copy.Version))
	})
	page.Entries = make([]Entry, 0, len(entries)/len(replies))
	for rest := entries; len(rest) > 0 && (page.Done || rest[0].Key <= page.NextKey); {
		highest, settledOn, lateOn := rest[0].Entry, replicaMask(0), replicaMask(0)
		for ; len(rest) > 0 && rest[0].Key == highest.Key; rest = rest[1:] {
			if rest[0].Copy.Version == highest.Copy.Version {
				settledOn, lateOn = settledOn|rest[0].settledOn, lateOn|rest[0].lateOn
			}
		}
		if slices.ContainsFunc(settlingSets, func(set settlingSet) bool {
			return settledOn&set.members == set.members && (set.isOpen || lateOn&set.members == 0)
		}) {
			page.AddCommitted(*highest)
		} else {
			page.Doubtful = append(page.Doubtful, *highest)
		}
	}
	return page
}

// minScanKeys keeps a truncated page from ending at the empty key, which as an
// afterKey would start the partition again.
const minScanKeys = 2

func (v *Voter) handleScan(from clustermap.Incarnation, message *ScanRequest) {
	configuration := v.checkConfigNumber(from, message.Partition, message.ConfigNumber)
	if configuration == nil || !v.servesWrites(configuration) && !v.servesReads(configuration) {
		return
	}
	if !v.servesReads(configuration) || v.partitions[message.Partition].isStale {
		// This node only confirms the number, because its copies may predate a purge.
		v.host.Send(from, wire.BulkLane, &ScanReply{Exchange: message.Exchange, Marks: v.getMarks(message.Partition)})
		return
	}
	maxKeys := max(v.config.MaxPageKeys, minScanKeys)
	keys := v.findLowestKeys(message, maxKeys+1)
	v.scans.budget.spend(partitionCost + len(keys)*scannedKeyCost)
	selection := &scanSelection{voter: v, request: message}
	v.startPage(&pageBuilder{
		request:      requestID{from: from, kind: KindScanRequest, exchange: message.Exchange},
		keys:         keys[:min(len(keys), maxKeys)],
		minKeyCount:  minScanKeys,
		needsValue:   selection.needsValue,
		trimCopy:     selection.trimCopy,
		checkRequest: func() bool { return v.checkConfigNumber(from, message.Partition, message.ConfigNumber) != nil },
		sendReply: func(entries []Entry) {
			reply := &ScanReply{Exchange: message.Exchange, Truncated: len(entries) < len(keys), Marks: v.getMarks(message.Partition)}
			if reply.Truncated {
				reply.LastKey = entries[len(entries)-1].Key
			}
			reply.UnsettledKeys, reply.LateKeys = v.listUnsettledKeys(message.Partition, entries, selection.readsValues())
			reply.Entries = selection.selectEntries(entries, reply.UnsettledKeys)
			v.host.Send(from, wire.BulkLane, reply)
		},
	})
}

// findLowestKeys returns, in order, the limit lowest keys that request asks for.
// It prunes as it goes, so that it never sorts a whole large partition.
func (v *Voter) findLowestKeys(request *ScanRequest, limit int) []string {
	var keys []string
	prefix, afterKey, pruned := request.Prefix, request.AfterKey, false
	v.visitCandidates(request, func(key string, header versioned.Header) bool {
		v.scans.budget.spend(1)
		if request.Changes.contains(header.Time) && strings.HasPrefix(key, prefix) && (afterKey == "" || key > afterKey) && (!pruned || key < keys[limit-1]) {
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

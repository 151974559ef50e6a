package feed

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// maxTimeLead is how far after the present a write's time may be in format 6. Later ones may precede a step back of cluster
// time, and would be returned in every round. They are returned once the time has nearly reached them.
const maxTimeLead = time.Minute

var errNoMap = errors.New("the node has not joined its cluster")

// Read is one Request in progress. It is a series of steps, each of which waits for some calls of the Host:
//
//	close a time -> barrier -> survey -> scan, scan, ... -> page
//
// Only the first page of a round has the barrier. A later one begins with the scans, if this node has returned the previous page.
type Read struct {
	reader  *Reader
	request Request
	timeout time.Duration
	wake    func()
	// BeforeScans, if not nil, is called inside Advance before the page takes memory. It may block.
	BeforeScans func() error

	// next is nil once the read has ended. It runs when pendingCount is 0.
	next         func() error
	pendingCount atomic.Int32

	cursor   cursor
	closure  Closure
	stepErr  error
	progress continuation
	builder  pageBuilder

	page Page
	err  error
}

// StartRead returns a Read whose steps may each take timeout. wake asks for a
// call of Advance. It runs like the callbacks of the Host, and must not block.
func (r *Reader) StartRead(request Request, timeout time.Duration, wake func()) *Read {
	read := &Read{reader: r, request: request, timeout: timeout, wake: wake}
	read.next = read.checkRequest
	return read
}

// Advance runs the steps that can run, and reports whether GetResult has the result. Its calls must not overlap.
func (r *Read) Advance() (isDone bool) {
	for r.next != nil && r.pendingCount.Load() == 0 {
		step := r.next
		r.next = nil
		// This keeps the callbacks from waking the caller while it still starts calls.
		r.pendingCount.Add(1)
		r.err = step()
		r.pendingCount.Add(-1)
	}
	return r.next == nil
}

// GetResult requires that Advance has returned true.
func (r *Read) GetResult() (Page, error) { return r.page, r.err }

// beginCall precedes a call of the Host, whose callback must call endCall last. next follows all of them.
func (r *Read) beginCall(next func() error) {
	r.next = next
	r.pendingCount.Add(1)
}

func (r *Read) endCall() {
	if r.pendingCount.Add(-1) == 0 {
		r.wake()
	}
}

func (r *Read) checkRequest() (err error) {
	request, current := &r.request, r.reader.host.Map()
	if request.Count < 0 {
		return fmt.Errorf("%w: the count is %d, but cannot be negative", ErrInvalid, request.Count)
	}
	if !IsNow(request.Cursor) {
		if r.cursor, err = parseCursor(request.Cursor); err != nil {
			return err
		}
	}
	switch {
	case current == nil:
		return errNoMap
	case !current.HasWriteTimes():
		return ErrUnsupported
	case IsNow(request.Cursor):
		r.cursor = cursor{clusterHash: hashCluster(&current.Settings), partitions: Range{0, clustermap.PartitionID(len(current.Partitions))}}
	case r.cursor.clusterHash != hashCluster(&current.Settings) || int(r.cursor.partitions.End) > len(current.Partitions):
		return r.reportGap("it belongs to another cluster")
	case !r.cursor.coverage.hasScope(request.Scope):
		return r.reportGap("it was read by a user with other prefixes, or the user's prefixes have changed since")
	case !r.cursor.coverage.hasPrefix(request.Prefix):
		return r.reportGap("it was read with another prefix, and has skipped keys of this one")
	}
	if current.GetFormatVersion() >= wire.Format7 {
		r.cursor.coverage = newCoverage(request)
	}
	partitions, err := request.selectRange(r.cursor.partitions, len(current.Partitions))
	if err != nil {
		return err
	}
	r.cursor.narrow(partitions)
	if saved, found := r.reader.takeContinuation(r.cursor.format()); found {
		r.progress = saved
		return r.beginPage()
	}
	r.beginCall(r.handleClosure)
	r.reader.host.CloseTime(r.timeout, func(closure Closure, err error) {
		r.closure, r.stepErr = closure, err
		r.endCall()
	})
	return nil
}

func (r *Read) handleClosure() error {
	switch {
	case r.stepErr != nil:
		return r.stepErr
	case IsNow(r.request.Cursor):
		r.cursor.closure = r.closure
		return r.finishPage()
	case r.cursor.closure.ResetEpoch != r.closure.ResetEpoch:
		return r.reportReset()
	case r.cursor.isInRound:
		// The replies have brought this node's map up to that of the round, which the survey needs (F5).
		return r.surveyPartitions()
	}
	r.cursor.beginRound(r.closure)
	if err := r.checkRetention(); err != nil {
		return err
	}
	r.beginCall(r.surveyPartitions)
	r.reader.host.BeginScan(r.timeout, func(err error) {
		r.stepErr = err
		r.endCall()
	})
	return nil
}

func (r *Read) surveyPartitions() error {
	if r.stepErr != nil {
		return r.stepErr
	}
	r.beginCall(r.beginPage)
	r.reader.host.SurveyPartitions(Range{r.cursor.partition, r.cursor.partitions.End}, r.cursor.after, func(unchanged clustermap.PartitionSet) {
		r.progress.unchanged = unchanged
		r.endCall()
	})
	return nil
}

func (r *Read) beginPage() error {
	r.builder = pageBuilder{
		start: &r.cursor, names: &r.reader.names, scope: r.request.Scope, unchanged: r.progress.unchanged, nextPartition: r.cursor.partition,
		maxCount: min(cmp.Or(r.request.Count, MaxCount), MaxCount), expectedPartitionCount: r.progress.partitionCount,
	}
	if len(r.request.Prefix) > clustermap.KeyBytesLimit {
		r.builder.nextPartition = r.cursor.partitions.End // No key matches.
	}
	if r.BeforeScans != nil && r.builder.skipUnchanged() {
		if err := r.BeforeScans(); err != nil {
			return err
		}
	}
	return r.scanPartitions()
}

// scanPartitions takes the results of the last scans, and starts those that the page still needs.
func (r *Read) scanPartitions() error {
	host := r.reader.host
	if err := r.builder.addResults(host.Map()); err != nil {
		return err
	}
	scans := r.builder.planScans()
	if len(scans) == 0 {
		// The map is that of the replies, so it covers every purge that they show (F6).
		if err := r.checkRetention(); err != nil {
			return err
		}
		r.page.Changes, r.progress.partitionCount = r.builder.takeChanges(&r.cursor)
		return r.finishPage()
	}
	window := replication.TimeWindow{After: r.cursor.after, Before: r.getWindowEnd()}
	options := replication.ScanOptions{Prefix: r.request.Scope.NarrowPrefix(r.request.Prefix), WithValues: true, Changes: window}
	for _, scan := range scans {
		r.beginCall(r.scanPartitions)
		host.Scan(scan.partition, scan.afterKey, options, r.timeout, func(page replication.ScanPage, err error) {
			scan.result, scan.err = &page, err
			r.endCall()
		})
	}
	return nil
}

// getWindowEnd returns TimeWindow.Before. A write whose node was ahead has a time in the future, and must not be omitted (F3).
func (r *Read) getWindowEnd() int64 {
	if r.reader.host.Map().HasWriteTimeBase() {
		return math.MaxInt64
	}
	return max(r.reader.host.Now().UnixMilli(), r.cursor.closure.Time) + maxTimeLead.Milliseconds()
}

// checkRetention refuses a cursor whose round may have lost a deletion or a write (F6, F7).
func (r *Read) checkRetention() error {
	current := r.reader.host.Map()
	if current.Settings.FeedResetEpoch != r.cursor.closure.ResetEpoch {
		return r.reportReset()
	}
	for _, partition := range current.Partitions[r.cursor.partitions.First:r.cursor.partitions.End] {
		if partition.ChangeFloor > r.cursor.after {
			return r.reportGap(fmt.Sprintf("it is from %s, and the cluster has forgotten the deletions up to %s", formatTime(r.cursor.after), formatTime(partition.ChangeFloor)))
		}
	}
	return nil
}

func formatTime(writeTime int64) string {
	return time.UnixMilli(clustermap.ToClusterTime(writeTime)).UTC().Format(time.RFC3339)
}

func (r *Read) reportReset() error {
	return r.reportGap("the cluster may have lost or recovered writes since, or its time was stepped back")
}

func (r *Read) reportGap(reason string) error {
	r.reader.recordGap()
	return fmt.Errorf("%w: %s; take a new cursor, and then scan all records", ErrGap, reason)
}

func (r *Read) finishPage() error {
	r.page.Next, r.page.Watermark, r.page.IsCaughtUp = r.cursor.format(), time.UnixMilli(clustermap.ToClusterTime(r.cursor.getWatermark())), !r.cursor.isInRound
	r.progress.cursor = r.page.Next
	r.reader.recordPage(&r.page, r.progress)
	return nil
}

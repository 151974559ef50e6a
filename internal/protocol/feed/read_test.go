package feed

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

const (
	testPartitionCount = 64
	testScanPageKeys   = 5
)

// testHost answers every call at once, from entries.
type testHost struct {
	clusterMap *clustermap.Map
	closure    Closure
	// entries is in order of the keys.
	entries []replication.Entry
	// beforeScan, if not nil, runs inside each call of Scan.
	beforeScan func()
}

func newTestHost() *testHost {
	settings := clustermap.Settings{PartitionCount: testPartitionCount, FormatVersion: wire.Version}
	return &testHost{clusterMap: clustermap.New(settings), closure: Closure{Time: 1000, JoinFloor: 500}}
}

func (h *testHost) Now() clock.Instant {
	return clock.Instant{Cluster: time.Duration(h.closure.Time) * time.Millisecond}
}

func (h *testHost) Map() *clustermap.Map                                 { return h.clusterMap }
func (h *testHost) CloseTime(_ time.Duration, done func(Closure, error)) { done(h.closure, nil) }
func (*testHost) BeginScan(_ time.Duration, done func(error))            { done(nil) }

func (*testHost) SurveyPartitions(_ Range, _ int64, done func(clustermap.PartitionSet)) { done("") }

func (h *testHost) Scan(partition clustermap.PartitionID, afterKey string, options replication.ScanOptions, _ time.Duration, done func(replication.ScanPage, error)) {
	if h.beforeScan != nil {
		h.beforeScan()
	}
	page := replication.ScanPage{Done: true}
	for _, entry := range h.entries {
		isInWindow := options.Changes.After < entry.Copy.Time && entry.Copy.Time < options.Changes.Before
		if !isInWindow || h.clusterMap.HashKey(entry.Key) != partition || afterKey != "" && entry.Key <= afterKey || !strings.HasPrefix(entry.Key, options.Prefix) {
			continue
		}
		if len(page.Entries) == testScanPageKeys {
			page.Done, page.NextKey = false, page.Entries[testScanPageKeys-1].Key
			break
		}
		page.Entries = append(page.Entries, entry)
	}
	done(page, nil)
}

func (h *testHost) storeKey(key, value string, writeTime int64) {
	stored := versioned.Copy{Header: versioned.Header{Time: writeTime}, Value: string(record.Record("").WithValue(value))}
	h.entries = append(h.entries, replication.Entry{Key: key, Copy: stored})
	slices.SortFunc(h.entries, func(a, b replication.Entry) int { return cmp.Compare(a.Key, b.Key) })
}

func readPage(t *testing.T, reader *Reader, request Request) (Page, error) {
	read := reader.StartRead(request, time.Second, func() {})
	require.True(t, read.Advance())
	return read.GetResult()
}

// readRound returns the keys of all pages up to the end of a round, and the last page. Every other page has a new Reader.
func readRound(t *testing.T, host *testHost, request Request) (keys []string, _ Page) {
	for pageCount, reader := 0, NewReader(host); ; pageCount++ {
		page, err := readPage(t, reader, request)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Changes), cmp.Or(request.Count, MaxCount))
		for _, change := range page.Changes {
			keys = append(keys, change.Key)
		}
		if request.Cursor = page.Next; page.IsCaughtUp {
			return keys, page
		}
		if pageCount%2 == 1 {
			reader = NewReader(host)
		}
	}
}

func takeCursor(t *testing.T, host *testHost) string {
	_, page := readRound(t, host, Request{})
	return page.Next
}

func TestRoundReturnsEachChangedKeyOfItsScopeOnce(t *testing.T) {
	for seed := range uint64(200) {
		random, host := rand.New(rand.NewPCG(seed, 0)), newTestHost()
		request := Request{Cursor: takeCursor(t, host), Count: 1 << random.IntN(9), PartCount: 1 + random.IntN(3)}
		if seed%2 == 1 {
			request.Scope = clientapi.NewKeyScope("1", "3")
		}
		var expected, returned []string
		for index := range random.IntN(400) {
			key, writeTime := strings.TrimPrefix(fmt.Sprint(index), "0"), 999+random.Int64N(4)
			if host.storeKey(key, "value", writeTime); writeTime > 1000 && request.Scope.ContainsKey(key) {
				expected = append(expected, key)
			}
		}
		host.closure.Time = 2000
		for request.Part = range request.PartCount {
			keys, last := readRound(t, host, request)
			require.EqualValues(t, 2000, last.Watermark.UnixMilli())
			returned = append(returned, keys...)
		}
		require.ElementsMatch(t, expected, returned, "seed %d", seed)
	}
}

func TestLargeRecordsEndPageAndKeepWatermark(t *testing.T) {
	host := newTestHost()
	cursor := takeCursor(t, host)
	for index := range 8 {
		host.storeKey(fmt.Sprint(index), strings.Repeat("x", FullPageBytes/4), 1001)
	}
	host.closure.Time = 2000
	page, err := readPage(t, NewReader(host), Request{Cursor: cursor})
	require.NoError(t, err)
	require.LessOrEqual(t, len(page.Changes), 4)
	require.EqualValues(t, 1000, page.Watermark.UnixMilli())
}

// F2: the member was not asked to close the cursor's time, and its estimate of cluster time is behind.
func TestRoundAfterJoinBeginsAtJoinFloor(t *testing.T) {
	host := newTestHost()
	cursor := takeCursor(t, host)
	host.storeKey("key", "value", 990)
	host.closure = Closure{Time: 2000, JoinFloor: 1500, LastIncarnation: 1}
	keys, _ := readRound(t, host, Request{Cursor: cursor})
	require.Equal(t, []string{"key"}, keys)
}

// F3
func TestRoundReturnsKeyThatIsWrittenAgainAfterItsClosure(t *testing.T) {
	host := newTestHost()
	host.clusterMap.Settings.FormatVersion = 6
	cursor := takeCursor(t, host)
	host.closure.Time = 2000
	host.storeKey("busy", "value", 2001)
	host.storeKey("before a step back", "value", time.Hour.Milliseconds())
	keys, _ := readRound(t, host, Request{Cursor: cursor})
	require.Equal(t, []string{"busy"}, keys)
}

// F3: cluster time has missed a pause of most nodes, and the owner's estimate has not.
func TestRoundReturnsWriteWhoseTimeIsFarAhead(t *testing.T) {
	host := newTestHost()
	cursor := takeCursor(t, host)
	host.closure.Time = 2000
	host.storeKey("busy", "value", 2001)
	host.storeKey("ahead", "value", time.Hour.Milliseconds())
	keys, _ := readRound(t, host, Request{Cursor: cursor})
	require.ElementsMatch(t, []string{"ahead", "busy"}, keys)
}

// F6
func TestRaceFloorPassesCursorDuringScans(t *testing.T) {
	host := newTestHost()
	cursor := takeCursor(t, host)
	host.beforeScan = func() { host.clusterMap.Partitions[0].ChangeFloor = 1001 }
	_, err := readPage(t, NewReader(host), Request{Cursor: cursor})
	require.ErrorIs(t, err, ErrGap)
}

func TestDamagedCursorIsInvalid(t *testing.T) {
	host := newTestHost()
	text := takeCursor(t, host)
	for length := 2; length < len(text); length++ {
		for _, damaged := range []string{text[:length], text[:length-1] + text[length:]} {
			_, err := readPage(t, NewReader(host), Request{Cursor: damaged})
			require.ErrorIs(t, err, ErrInvalid, damaged)
		}
	}
}

func TestLongestCursorIsValid(t *testing.T) {
	longest := cursor{
		clusterHash: 1<<56 - 1, partitions: Range{1 << 15, 1 << 16}, isInRound: true, after: 1 << 62, partition: 1 << 15,
		closure:  Closure{Time: 1 << 62, LastIncarnation: 1 << 62, JoinFloor: 1 << 62, ResetEpoch: 1 << 63},
		coverage: coverage{1<<56 - 1, 1<<56 - 1, 1 << 31},
		hasKey:   true, lastKey: strings.Repeat("k", clustermap.KeyBytesLimit),
	}
	parsed, err := parseCursor(longest.format())
	require.NoError(t, err)
	require.Equal(t, longest, parsed)
}

// F3: K1519, K1525.
func TestCursorServesOnlyKeysThatItHasCovered(t *testing.T) {
	one, both := clientapi.NewKeyScope("a"), clientapi.NewKeyScope("a", "b")
	for _, test := range []struct {
		first, second Request
		expected      error
	}{
		{Request{Scope: one}, Request{Scope: one}, nil},
		{Request{}, Request{Scope: one, Prefix: "a", PartCount: 2}, nil},
		{Request{Prefix: "a"}, Request{Prefix: "ab"}, nil},
		{Request{Scope: one}, Request{Scope: both}, ErrGap},
		{Request{Scope: one}, Request{}, ErrGap},
		{Request{Prefix: "a"}, Request{}, ErrGap},
		{Request{Prefix: "a"}, Request{Prefix: "b"}, ErrGap},
		{Request{PartCount: 2}, Request{}, ErrInvalid},
	} {
		host := newTestHost()
		test.first.Cursor = takeCursor(t, host)
		_, page := readRound(t, host, test.first)
		test.second.Cursor = page.Next
		_, err := readPage(t, NewReader(host), test.second)
		require.ErrorIs(t, err, test.expected, "%+v", test)
	}
}

// During a roll, a node of v0.5.0 may get the cursor.
func TestFormat6HasOnlyCursorsOfFirstFormat(t *testing.T) {
	host := newTestHost()
	host.clusterMap.Settings.FormatVersion = 6
	_, page := readRound(t, host, Request{Prefix: "a", Scope: clientapi.NewKeyScope("a")})
	require.Equal(t, takeCursor(t, host), page.Next)
}

// Two prefixes without a common part make the voters send the values of all keys.
func TestBatchOfScansIsLimitedByValuesOutsideScope(t *testing.T) {
	page := pageBuilder{start: &cursor{partitions: Range{End: 1024}}, scope: clientapi.NewKeyScope("billing:", "invoice:"), maxCount: MaxCount}
	excluded := replication.Entry{Key: "media:1", Copy: versioned.Copy{Header: versioned.Header{Time: 1}, Value: strings.Repeat("x", FullPageBytes/4)}}
	scanCount := 0
	for planned := page.planScans(); len(planned) > 0; planned = page.planScans() {
		require.LessOrEqual(t, len(planned), initialScanCount)
		for _, scan := range planned {
			scan.result, scanCount = &replication.ScanPage{Entries: []replication.Entry{excluded}, Done: true}, scanCount+1
		}
		require.NoError(t, page.addResults(nil))
	}
	require.Equal(t, 1024, scanCount)
	_, nextCount := page.takeChanges(new(cursor))
	require.LessOrEqual(t, nextCount, initialScanCount)
}

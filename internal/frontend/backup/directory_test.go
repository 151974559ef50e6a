package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// testDirectory plays the follower of a directoryWriter. Its times are seconds, and a change's version is its time.
type testDirectory struct {
	t      testing.TB
	path   string
	writer *directoryWriter
}

func getTime(second int) time.Time { return time.Unix(1_800_000_000+int64(second), 0).UTC() }

// makeChange returns a deletion if value is empty.
func makeChange(second int, key, value string) bulk.Change {
	change := bulk.Change{Entry: bulk.Entry{Key: key}, Version: versioned.Version{Sequence: uint64(second)}, Time: getTime(second).UnixMilli()}
	if value != "" {
		change.Record = change.Record.WithValue(value).WithRevision(change.Version)
	}
	return change
}

func newTestDirectory(t testing.TB) *testDirectory {
	d := &testDirectory{t: t, path: t.TempDir()}
	d.restart()
	t.Cleanup(func() { require.NoError(t, d.writer.close()) })
	return d
}

// restart continues as after a crash that has lost no write to a file.
func (d *testDirectory) restart() {
	if d.writer != nil {
		d.writer.pendingFull = fullBackup{} // Its file remains.
		require.NoError(d.t, d.writer.close())
	}
	saved, err := recoverDirectory(d.path, 1000*time.Hour)
	require.NoError(d.t, err)
	d.writer = newDirectoryWriter(d.path, saved, Connection{}, FollowOptions{Retention: 1000 * time.Hour, Logger: slog.New(slog.DiscardHandler)})
}

func (d *testDirectory) beginChain() {
	require.NoError(d.t, d.writer.BeginCopy(d.t.Context(), admin.Terms{}))
}

// finishFull stands in for CopyRecords.
func (d *testDirectory) finishFull(startSecond, endSecond int, states ...bulk.Change) {
	full, batch := &d.writer.pendingFull, new(bulk.Batch)
	for _, state := range states {
		batch.Add(state.Entry)
	}
	full.Summary = Summary{StartedAt: getTime(startSecond), FinishedAt: getTime(endSecond), RecordCount: int64(len(states)), Ceiling: new(clustermap.Ceiling)}
	var contents bytes.Buffer
	writer, err := newFileWriter(&contents)
	require.NoError(d.t, err)
	require.NoError(d.t, writer.writeBlock(kindBatch, batch.Encode()))
	require.NoError(d.t, writer.writeSummary(full.Summary))
	require.NoError(d.t, os.WriteFile(filepath.Join(d.path, full.getName()), contents.Bytes(), 0o600))
	full.Bytes = int64(contents.Len())
}

func (d *testDirectory) writeChanges(changes ...bulk.Change) {
	require.NoError(d.t, d.writer.WriteChanges(d.t.Context(), changes, time.Time{}))
}

func (d *testDirectory) savePosition(second int) {
	position := Position{CreationID: "source", Cursors: []string{fmt.Sprint(second)}, CompleteAt: getTime(second), SavedAt: getTime(second + 1)}
	require.NoError(d.t, d.writer.SavePosition(d.t.Context(), position))
}

func readStates(path string, options OpenOptions) (values map[string]string, _ Summary, _ error) {
	file, err := OpenDirectory(context.Background(), path, options, ignoreProgress)
	if err != nil {
		return nil, Summary{}, err
	}
	defer file.Close()
	values = map[string]string{}
	err = file.visitBatches("", ignoreProgress, func(batch *bulk.Batch) error {
		for _, entry := range batch.Entries {
			values[entry.Key] += entry.Record.Value() // A key that is passed twice gets a wrong value.
		}
		return nil
	})
	return values, file.Summary, err
}

func (d *testDirectory) requireStates(untilSecond int, expected map[string]string) Summary {
	d.t.Helper()
	values, summary, err := readStates(d.path, OpenOptions{Until: getTime(untilSecond), ChecksAllFiles: true})
	require.NoError(d.t, err)
	require.Equal(d.t, expected, values, "until second %d", untilSecond)
	require.EqualValues(d.t, len(expected), summary.RecordCount)
	return summary
}

func (d *testDirectory) listNames() (names []string) {
	entries, err := os.ReadDir(d.path)
	require.NoError(d.t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestEveryTimeRestoresItsStates(t *testing.T) {
	const lastSecond = 200
	d, random := newTestDirectory(t), rand.New(rand.NewPCG(1, 2))
	current, expected := map[string]bulk.Change{}, map[int]map[string]string{}
	var unsaved []bulk.Change
	d.beginChain()
	d.finishFull(0, 0)
	d.savePosition(0)
	for second := 1; second <= lastSecond; second++ {
		expected[second] = map[string]string{}
		for key, change := range current {
			expected[second][key] = change.Record.Value()
		}
		change := makeChange(second, fmt.Sprint(random.IntN(8)), []string{"", fmt.Sprint(second), "same"}[random.IntN(3)])
		if current[change.Key], unsaved = change, append(unsaved, change); change.IsDeleted() {
			delete(current, change.Key)
		}
		if random.IntN(3) > 0 && second < lastSecond {
			continue
		}
		// Changes arrive out of order, and again after a crash.
		random.Shuffle(len(unsaved), func(a, b int) { unsaved[a], unsaved[b] = unsaved[b], unsaved[a] })
		d.writeChanges(unsaved...)
		switch random.IntN(6) {
		case 0:
			d.restart()
			d.writeChanges(unsaved...)
		case 1:
			require.NoError(t, d.writer.beginFull())
			d.finishFull(second+1, second+1, slices.Collect(maps.Values(current))...)
		}
		d.savePosition(second + 1)
		unsaved = nil
	}
	require.Greater(t, len(d.writer.chain.Fulls), 3)
	for second, values := range expected {
		d.requireStates(second, values)
	}
}

func TestChangeDoesNotReplaceNewerStateOfFullBackup(t *testing.T) {
	d := newTestDirectory(t)
	d.beginChain()
	d.writeChanges(makeChange(1, "scanned late", "old"), makeChange(2, "recreated", ""), makeChange(4, "scanned early", "new"))
	d.finishFull(0, 5, makeChange(3, "scanned late", "new"), makeChange(3, "recreated", "new"), makeChange(1, "scanned early", "old"))
	d.savePosition(2)
	d.requireStates(5, map[string]string{"scanned late": "new", "recreated": "new", "scanned early": "new"})

	_, _, err := readStates(d.path, OpenOptions{Until: getTime(4)})
	require.ErrorIs(t, err, ErrTooEarly)
}

func TestDeletedRecordKeepsItsLocks(t *testing.T) {
	d, locked := newTestDirectory(t), makeChange(2, "key", "")
	locked.Record, _ = record.Apply("", []record.Operation{record.AcquireLock("lock", "holder", 1000)}, record.Context{}, make([]record.Result, 1))
	d.beginChain()
	d.finishFull(0, 1, makeChange(1, "key", "value"))
	d.writeChanges(locked)
	d.savePosition(3)
	d.requireStates(3, map[string]string{"key": ""})
}

// newHistory returns a directory with an interruption from second 20 to 201, and a gap from 210 to 410.
func newHistory(t testing.TB) *testDirectory {
	d := newTestDirectory(t)
	d.beginChain()
	d.finishFull(5, 10, makeChange(1, "a", "1"), makeChange(1, "b", "1"))
	d.writeChanges(makeChange(15, "a", "15"))
	d.savePosition(20)
	d.restart()
	d.writeChanges(makeChange(150, "a", "150"))
	d.savePosition(200)
	d.savePosition(205)
	d.savePosition(210)
	d.beginChain()
	d.finishFull(400, 410, makeChange(300, "a", "300"))
	d.writeChanges(makeChange(415, "c", "415"))
	d.savePosition(420)
	d.restart()
	d.writeChanges(makeChange(425, "a", ""))
	d.savePosition(425)
	d.writeChanges(makeChange(426, "d", "426"))
	d.savePosition(430)
	return d
}

func TestTimesThatWereNotFollowedAreReported(t *testing.T) {
	d := newHistory(t)
	for _, test := range []struct {
		untilSecond, completeSecond int
		expected                    map[string]string
	}{
		{10, 10, map[string]string{"a": "1", "b": "1"}},
		{100, 20, map[string]string{"a": "15", "b": "1"}},
		{205, 205, map[string]string{"a": "150", "b": "1"}},
		{409, 210, map[string]string{"a": "150", "b": "1"}},
		{410, 410, map[string]string{"a": "300"}},
		{440, 430, map[string]string{"c": "415", "d": "426"}},
		{900, 430, map[string]string{"c": "415", "d": "426"}},
	} {
		summary := d.requireStates(test.untilSecond, test.expected)
		require.Equal(t, getTime(test.completeSecond), summary.History.CompleteAt, test.untilSecond)
		require.Equal(t, test.untilSecond-test.completeSecond > 60, summary.CheckRecent(getTime(test.untilSecond)) != nil, test.untilSecond)
		require.Equal(t, []Period{{getTime(10), getTime(20)}, {getTime(201), getTime(210)}, {getTime(410), getTime(430)}}, summary.History.Periods)
	}
}

func TestPruningKeepsWhatTheRetentionNeeds(t *testing.T) {
	d := newHistory(t)
	require.NoError(t, os.WriteFile(filepath.Join(d.path, "full-notes.txt"), nil, 0o600))
	allNames := d.listNames()
	d.writer.options.Retention = 100 * time.Second
	d.savePosition(470)
	d.savePosition(509)
	require.Equal(t, allNames, d.listNames())
	d.requireStates(409, map[string]string{"a": "150", "b": "1"})

	d.writer.pendingFull.Number = 99 // A full backup is in progress, so none starts.
	d.savePosition(510)
	require.Equal(t, []string{"MANIFEST", "changes-00000005", "changes-00000006", "full-00000004", "full-notes.txt"}, d.listNames())
	d.requireStates(410, map[string]string{"a": "300"})
	require.True(t, d.writer.isFullDue())
}

func TestCrashLeavesOnlySavedChanges(t *testing.T) {
	d := newHistory(t)
	allNames, expected := d.listNames(), map[string]string{"c": "415", "d": "426"}
	d.writeChanges(makeChange(431, "c", "unsaved"))
	d.beginChain()
	d.writeChanges(makeChange(432, "c", "unsaved"))
	d.finishFull(432, 433)
	require.NoError(t, os.WriteFile(filepath.Join(d.path, ".MANIFEST12345"), nil, 0o600))
	d.requireStates(500, expected)

	d.restart()
	require.Equal(t, allNames, d.listNames())
	require.Equal(t, []string{"430"}, d.writer.manifest.Position.Cursors)
	d.writeChanges(makeChange(440, "e", "440"))
	d.savePosition(441)
	expected["e"] = "440"
	d.requireStates(500, expected)
}

func TestEveryDamageOfDirectoryIsDetected(t *testing.T) {
	d := newHistory(t)
	contents := map[string][]byte{}
	for _, name := range d.listNames() {
		var err error
		contents[name], err = os.ReadFile(filepath.Join(d.path, name))
		require.NoError(t, err)
	}
	require.Len(t, contents, 7)
	for name, original := range contents {
		path := filepath.Join(d.path, name)
		isNeeded := name == manifestName || name[len(name)-1] >= '4'
		requireDetection := func(description string) {
			_, _, err := readStates(d.path, OpenOptions{ChecksAllFiles: true})
			require.ErrorContains(t, err, path, description)
			if values, _, err := readStates(d.path, OpenOptions{}); isNeeded {
				require.ErrorContains(t, err, path, description)
			} else {
				require.Equal(t, map[string]string{"c": "415", "d": "426"}, values, description)
			}
		}
		replaceFile := func(description string, damaged []byte) {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			requireDetection(description)
		}
		for offset := range original {
			flipped := slices.Clone(original)
			flipped[offset] ^= 1 << (offset % 8)
			replaceFile(fmt.Sprint("a flipped bit at offset ", offset), flipped)
			replaceFile(fmt.Sprint("truncated at offset ", offset), original[:offset])
		}
		for otherName, other := range contents {
			if otherName != name {
				replaceFile("replaced by "+otherName, other)
			}
		}
		require.NoError(t, os.Remove(path))
		requireDetection("missing")
		_, err := recoverDirectory(d.path, 1000*time.Hour)
		require.ErrorContains(t, err, path)
		require.Len(t, d.listNames(), len(contents)-1, "a refused directory has lost a file")
		require.NoError(t, os.WriteFile(path, original, 0o600))
	}
}

func TestRunningFollowerNoticesMissingFile(t *testing.T) {
	for _, name := range []string{"full-00000004", "changes-00000006"} {
		d := newHistory(t)
		require.NoError(t, os.Remove(filepath.Join(d.path, name)))
		d.writer.filesCheckedAt = d.writer.filesCheckedAt.Add(-fileCheckInterval)
		require.ErrorIs(t, d.writer.SavePosition(t.Context(), d.writer.manifest.Position), ErrMissing, name)
	}
}

// K1771
func TestRunningFollowerNoticesTruncationDespiteLaterWrites(t *testing.T) {
	d := newHistory(t)
	require.NoError(t, os.Truncate(d.writer.segment.file.Name(), d.writer.segment.offset/2))
	d.writeChanges(makeChange(431, "c", "later"))
	d.writer.filesCheckedAt = d.writer.filesCheckedAt.Add(-fileCheckInterval)
	require.ErrorIs(t, d.writer.SavePosition(t.Context(), d.writer.manifest.Position), ErrDamaged)
}

// K1772
func TestFollowerKeepsBackupThatIsNamedByDate(t *testing.T) {
	d := newHistory(t)
	path := filepath.Join(d.path, "full-20270110")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	d.restart()
	require.FileExists(t, path)
}

// partialWriter writes half of its input, and fails.
type partialWriter struct{ io.Writer }

func (w partialWriter) Write(data []byte) (int, error) {
	count, _ := w.Writer.Write(data[:len(data)/2])
	return count, syscall.ENOSPC
}

func TestNothingIsSavedBehindPartialBlock(t *testing.T) {
	d := newHistory(t)
	segment, changes := d.writer.segment, []bulk.Change{makeChange(431, "c", "unsaved")}
	segment.output = partialWriter{segment.file}
	require.ErrorIs(t, d.writer.WriteChanges(t.Context(), changes, time.Time{}), syscall.ENOSPC)
	segment.output = segment.file

	require.ErrorIs(t, d.writer.WriteChanges(t.Context(), changes, time.Time{}), syscall.ENOSPC)
	require.ErrorIs(t, d.writer.SavePosition(t.Context(), d.writer.manifest.Position), syscall.ENOSPC)
	d.restart()
	d.requireStates(500, map[string]string{"c": "415", "d": "426"})
}

func TestOneFileOfDirectoryIsNoBackup(t *testing.T) {
	d := newHistory(t)
	for _, name := range []string{manifestName, "changes-00000002"} {
		_, err := Open(t.Context(), filepath.Join(d.path, name), ignoreProgress)
		require.ErrorContains(t, err, "name its directory")
	}
}

func TestEarlierIDOfDirectoryIsAcceptedUntilSavedTokensPassIt(t *testing.T) {
	d := newHistory(t)
	earlierID := d.requireStates(10, map[string]string{"a": "1", "b": "1"}).FormatID()
	d.savePosition(480)
	summary := d.requireStates(500, map[string]string{"c": "415", "d": "426"})
	require.NotEqual(t, earlierID, summary.FormatID())

	require.NoError(t, summary.checkTarget(admin.Terms{AwaitedBackup: earlierID, TokenFloor: 427}))
	require.ErrorContains(t, summary.checkTarget(admin.Terms{AwaitedBackup: earlierID, TokenFloor: 426}), summary.FormatID())
	otherID := newHistory(t).requireStates(10, map[string]string{"a": "1", "b": "1"}).FormatID()
	require.Error(t, summary.checkTarget(admin.Terms{AwaitedBackup: otherID, TokenFloor: 427}))
}

// FuzzDirectory passes the input as a manifest and as a batch of changes, both with valid checksums.
func FuzzDirectory(f *testing.F) {
	d := newHistory(f)
	original, err := os.ReadFile(filepath.Join(d.path, manifestName))
	require.NoError(f, err)
	f.Add(original[len(manifestFormat.magic)+4+blockHeaderBytes : len(original)-checksumBytes])
	f.Add((&bulk.ChangeBatch{Changes: []bulk.Change{makeChange(1, "key", "value")}}).Encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		if changes, err := decodeChanges(input); err == nil {
			for _, change := range changes {
				require.NoError(t, change.Record.Validate())
			}
		}
		var encoded bytes.Buffer
		writer, err := manifestFormat.newWriter(&encoded)
		require.NoError(t, err)
		require.NoError(t, writer.writeBlock(kindManifest, input))
		if m, err := decodeManifest(&encoded); err == nil {
			if file, err := m.openStates(t.Context(), d.path, OpenOptions{ChecksAllFiles: true}, ignoreProgress); err == nil {
				require.NoError(t, file.visitBatches("", ignoreProgress, func(*bulk.Batch) error { return nil }))
				require.NoError(t, file.Close())
			}
		}
	})
}

// K1526.
func TestAgeOfManifestIsItsLag(t *testing.T) {
	const lag = time.Hour
	directory, savedAt := t.TempDir(), time.Now().Add(24*time.Hour) // The cluster's clock differs from this host's.
	m := manifest{Position: Position{CompleteAt: savedAt.Add(-lag), SavedAt: savedAt}}
	require.NoError(t, m.writeTo(directory))
	info, err := os.Stat(filepath.Join(directory, manifestName))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(-lag), info.ModTime(), lag/2)
}

// K1600.
func TestStartPrunesDirectoryEvenIfDiskIsFull(t *testing.T) {
	d := newTestDirectory(t)
	for _, second := range []int{10, 20} {
		d.beginChain()
		d.finishFull(second, second+1, makeChange(second, "key", "value"))
		d.savePosition(second + 5)
	}
	oldestPath := filepath.Join(d.path, d.writer.manifest.Chains[0].Fulls[0].getName())
	m, err := readManifest(d.path)
	require.NoError(t, err)
	require.True(t, m.pruneBefore(getTime(24)))
	errCrash := errors.New("the command crashes")
	require.ErrorIs(t, m.writePruned(d.path, func(string) error {
		if _, err := os.Stat(oldestPath); err == nil {
			return &os.PathError{Op: "write", Path: manifestName, Err: syscall.ENOSPC}
		}
		return errCrash
	}), errCrash)

	_, err = recoverDirectory(d.path, time.Second)
	require.NoError(t, err)
	values, summary, err := readStates(d.path, OpenOptions{ChecksAllFiles: true})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"key": "value"}, values)
	require.Len(t, summary.History.Periods, 1)
}

func TestPagesShrinkOnSlowLinkAndGrowAgain(t *testing.T) {
	require.Equal(t, 2000, adaptChangeCount(changesPerPage, 4000, time.Minute))
	require.Equal(t, 1, adaptChangeCount(1, 1, time.Minute))
	require.Equal(t, 2000, adaptChangeCount(2000, 0, time.Minute))
	require.Equal(t, 4000, adaptChangeCount(2000, 2000, time.Second))
	require.Equal(t, changesPerPage, adaptChangeCount(changesPerPage, 1, time.Second))
}

// K1622.
func TestHistoryStatesLagAroundRequestedTime(t *testing.T) {
	d := newTestDirectory(t)
	d.beginChain()
	d.finishFull(1, 2)
	d.writeChanges(makeChange(3, "key", "value"))
	for _, second := range []int{4, 11, 12} {
		d.savePosition(second)
	}
	_, summary, err := readStates(d.path, OpenOptions{Until: getTime(10)})
	require.NoError(t, err)
	require.InDelta(t, 8, summary.History.MaxLagSeconds, 0)
}

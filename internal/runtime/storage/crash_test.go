package storage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

const testPath = "/var/data"

// openWithoutMaintenance lets a test call runMaintenance itself, so that a seed reproduces a run.
func openWithoutMaintenance(fileSystem FileSystem) (*Directory, error) {
	d := &Directory{path: testPath, options: Options{FileSystem: fileSystem, MinSegmentBytes: 2048, MinCheckpointBytes: 4096}.applyDefaults()}
	return d, d.open()
}

func mustOpen(t testing.TB, fileSystem FileSystem) *Directory {
	d, err := openWithoutMaintenance(fileSystem)
	require.NoError(t, err)
	return d
}

func isQuarantined(t testing.TB, fileSystem FileSystem) bool {
	names, err := fileSystem.List(testPath)
	require.NoError(t, err)
	return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, ".corrupt-") })
}

// crashTest tracks the states that a restart may find. The first of each list is durable.
type crashTest struct {
	*testing.T
	random        *rand.Rand
	fileSystem    *crashFileSystem
	logStates     []logState
	controlStates [][]string
	// log is nil until the directory is open.
	log *Log
	// hasLongLogs selects appendToLongLog instead of mutateRandomly.
	hasLongLogs bool
	// hasCheckpoints allows the newest format, and adds keys that stay unchanged for long.
	hasCheckpoints bool
}

func newCrashTest(t *testing.T, random *rand.Rand) *crashTest {
	return &crashTest{T: t, random: random, fileSystem: newCrashFileSystem(random), logStates: []logState{newLogState()}, controlStates: [][]string{nil}}
}

func (c *crashTest) useLog(d *Directory) {
	c.checkRecovered(d)
	if c.log = d.Replicas(); c.hasCheckpoints {
		c.log.requireNewestFormat()
	}
}

func (c *crashTest) mutateLog() {
	state := c.logStates[len(c.logStates)-1].clone()
	switch {
	case c.hasLongLogs:
		state.appendToLongLog(c.random, c.log)
	case c.hasCheckpoints && c.random.IntN(200) == 0:
		partition := c.random.Uint32N(testPartitionCount)
		maps.DeleteFunc(state.copies, func(target partitionKey, _ versioned.Copy) bool { return target.partition == partition })
		c.log.RemoveAll(partition)
	case c.hasCheckpoints && c.random.IntN(4) == 0:
		state.mutateRandomly(c.random, c.log, 60)
	default:
		state.mutateRandomly(c.random, c.log, 12)
	}
	c.logStates = append(c.logStates, state)
}

func (c *crashTest) syncLog() error {
	position, err := c.log.Sync()
	if err == nil {
		c.logStates = c.logStates[len(c.logStates)-1-int(c.log.Position()-position):]
	}
	return err
}

func (c *crashTest) changeControl(control *ControlLog) error {
	first, second := strings.Repeat("c", c.random.IntN(700)), fmt.Sprint(c.random.Int())
	change, expected := control.Append, append(slices.Clone(c.controlStates[0]), first, second)
	if c.random.IntN(4) == 0 {
		change, expected = control.Replace, []string{first, second}
	}
	c.controlStates = append(c.controlStates, expected)
	err := change([]byte(first), []byte(second))
	if err == nil {
		c.controlStates = c.controlStates[len(c.controlStates)-1:]
	}
	return err
}

// checkRecovered requires a possible state, which from then on must be durable (R1).
func (c *crashTest) checkRecovered(d *Directory) {
	require.False(c, isQuarantined(c, c.fileSystem))
	state := readState(c, d.Replicas())
	require.True(c, slices.ContainsFunc(c.logStates, state.isEqual), "the log is not a prefix that covers the last sync")
	var entries []string
	for _, entry := range d.controlEntries {
		entries = append(entries, string(entry))
	}
	require.Contains(c, c.controlStates, entries)
	c.logStates, c.controlStates = []logState{state}, [][]string{entries}
}

// requireDurable requires that a power loss would lose no name or byte below directory.
func requireDurable(t testing.TB, directory *inode) {
	for name, child := range directory.children {
		if !strings.HasSuffix(name, ".tmp") {
			require.True(t, directory.durableEntries[name] == child && slices.Equal(child.data, child.durableData), name)
			requireDurable(t, child)
		}
	}
}

// runUntilCrash opens the directory and uses it until the file system fails.
func (c *crashTest) runUntilCrash() {
	c.log = nil
	remainingChanges := c.random.IntN(1 + c.random.IntN(300))
	c.fileSystem.beforeChange = func() error {
		if c.log != nil && c.random.IntN(3) == 0 {
			c.mutateLog() // It races with a commit or a compaction.
		}
		if remainingChanges--; remainingChanges < 0 {
			return errCrashed
		}
		return nil
	}
	d, err := openWithoutMaintenance(c.fileSystem)
	if err == nil {
		requireDurable(c, c.fileSystem.root)
		c.useLog(d)
	}
	for err == nil {
		choice := c.random.IntN(stepChoiceCount)
		if choice == 0 {
			_ = d.Close()
			return
		}
		err = c.runStep(d, choice)
	}
	require.ErrorContains(c, err, errCrashed.Error())
}

const stepChoiceCount = 200

func (c *crashTest) runStep(d *Directory, choice int) error {
	switch {
	case choice < 5:
		return c.changeControl(d.control)
	case choice < 25:
		err := c.log.runMaintenance()
		c.log.recordMaintenanceResult(err)
		return err
	case choice < 60:
		return c.syncLog()
	default:
		c.mutateLog()
		return nil
	}
}

func TestCrashKeepsPrefixThatCoversLastSync(t *testing.T) {
	t.Parallel()
	var compactedSegments, checkpoints, movedBytes uint64
	for seed := range uint64(105) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			c := newCrashTest(t, random)
			c.hasLongLogs, c.hasCheckpoints = 60 <= seed && seed < 80, seed >= 75
			for range 30 {
				if c.runUntilCrash(); c.log != nil {
					stats := c.log.Stats()
					compactedSegments, checkpoints, movedBytes = compactedSegments+stats.CompactedSegments, checkpoints+stats.Checkpoints, movedBytes+stats.MovedBytes
				}
				if random.IntN(3) > 0 { // Otherwise only the process dies.
					c.fileSystem.root.losePower()
				}
			}
		})
	}
	require.Positive(t, compactedSegments)
	require.Positive(t, checkpoints)
	require.Positive(t, movedBytes)
}

// fillDirectory returns a directory with several segments, some of them recycled.
func fillDirectory(t testing.TB, random *rand.Rand) (*crashFileSystem, *Directory, logState) {
	fileSystem, state := newCrashFileSystem(random), newLogState()
	d := mustOpen(t, fileSystem)
	for step := range 400 {
		state.mutateRandomly(random, d.Replicas(), 12)
		if step%4 == 3 {
			syncLog(t, d.Replicas())
			require.NoError(t, d.Replicas().runMaintenance())
		}
	}
	require.Positive(t, d.Replicas().Stats().CompactedSegments)
	return fileSystem, d, state
}

// damageRandomFile returns the name of the file in the directory at path that it has damaged.
func damageRandomFile(t *testing.T, random *rand.Rand, fileSystem *crashFileSystem, path string) string {
	names, err := fileSystem.List(path)
	require.NoError(t, err)
	name := names[random.IntN(len(names))]
	damaged, err := fileSystem.findInode(path + "/" + name)
	require.NoError(t, err)
	switch min(random.IntN(4), len(damaged.data)) {
	case 0:
		require.NoError(t, fileSystem.Remove(path+"/"+name))
	case 1:
		damaged.data = damaged.data[:random.IntN(len(damaged.data))]
	case 2:
		clear(damaged.data[random.IntN(len(damaged.data)):])
	default:
		damaged.data[random.IntN(len(damaged.data))] ^= 1 << random.IntN(8)
	}
	return name
}

func TestDamageIsDetectedOrHarmless(t *testing.T) {
	t.Parallel()
	quarantineCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		fileSystem, d, expected := fillDirectory(t, random)
		if seed%2 == 0 {
			require.NoError(t, d.Close())
		}
		name := damageRandomFile(t, random, fileSystem, d.replicas.path)
		actual := readState(t, mustOpen(t, fileSystem).Replicas())
		if isQuarantined(t, fileSystem) {
			expected = newLogState()
			quarantineCount++
		}
		require.True(t, expected.isEqual(actual), "seed %d, file %s", seed, name)
	}
	require.Greater(t, quarantineCount, 100)
}

func TestOnlyLastBatchCanBeTorn(t *testing.T) {
	for damagedBatch, isCorrupt := range []bool{true, false} {
		fileSystem := newCrashFileSystem(nil)
		l := mustOpen(t, fileSystem).Replicas()
		for mark := range uint64(2) {
			l.SetSyncMark(0, mark+1)
			syncLog(t, l)
		}
		file := l.active.file.(*inode)
		file.data[len(file.data)/2*damagedBatch] ^= 1
		removeEndMarker(t, fileSystem, l.path)
		require.EqualValues(t, damagedBatch, mustOpen(t, fileSystem).Replicas().GetSyncMark(0))
		require.Equal(t, isCorrupt, isQuarantined(t, fileSystem))
	}
}

func TestTruncatedBatchCannotBeCompletedLater(t *testing.T) {
	fileSystem := newCrashFileSystem(nil)
	l := mustOpen(t, fileSystem).Replicas()
	l.Put(0, "key", versioned.Copy{Value: strings.Repeat("v", sectorBytes)})
	syncLog(t, l)
	file := l.active.file.(*inode)
	secondSector := slices.Clone(file.data[sectorBytes:])
	clear(file.data[sectorBytes:])
	removeEndMarker(t, fileSystem, l.path)
	require.Zero(t, mustOpen(t, fileSystem).Replicas().Stats().Keys)
	// A similar batch is torn in the opposite way.
	copy(file.data[sectorBytes:], secondSector)
	require.Zero(t, mustOpen(t, fileSystem).Replicas().Stats().Keys)
	require.False(t, isQuarantined(t, fileSystem))
}

func TestCorruptionWhileOpenFailsTheLog(t *testing.T) {
	l := mustOpen(t, newCrashFileSystem(nil)).Replicas()
	l.Put(0, "key", versioned.Copy{Value: "secret"})
	syncLog(t, l)
	file := l.active.file.(*inode)
	file.data[len(file.data)-2] ^= 1
	require.NoError(t, l.preallocateSegment())
	require.ErrorIs(t, compactUnthrottled(l), ErrCorrupt)
	_, _, err := l.Get(0, "key")
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorIs(t, l.Err(), ErrCorrupt)
	require.True(t, l.IsBacklogged())
}

func FuzzOpen(f *testing.F) {
	f.Add(appendEntry(nil, &entry{kind: copyKind, key: "key", copied: versioned.Copy{Value: "value"}}), []byte("tail"))
	f.Add(appendEntry(appendEntry(nil, &entry{kind: syncMarkKind, syncMark: 4}), &entry{kind: removalKind, key: "key"}), []byte{})
	f.Add(appendField(nil, "control entry"), make([]byte, 100))
	f.Fuzz(func(t *testing.T, payload, tail []byte) {
		// The payload gets a valid header, so that it reaches the entry parsers.
		appendInput := func(file File, tag uint64, previousEnd location) {
			batch := append(make([]byte, batchHeaderBytes), payload...)
			sealBatch(batch, tag, previousEnd)
			batch = append(batch, batch[:len(tail)%13]...)
			require.NoError(t, writeAndSync(file, append(batch, tail...), previousEnd.getOffset()))
		}
		fileSystem := newCrashFileSystem(nil)
		d := mustOpen(t, fileSystem)
		appendInput(d.replicas.active.file, d.replicas.active.tag, 0)
		appendInput(d.control.file, d.control.tag, location(d.control.end))

		recovered := mustOpen(t, fileSystem)
		stats := recovered.Replicas().Stats()
		require.LessOrEqual(t, stats.LiveBytes, int64(len(payload)))
		reopened := mustOpen(t, fileSystem)
		require.Equal(t, stats, reopened.Replicas().Stats())
		require.Equal(t, recovered.controlEntries, reopened.controlEntries)
	})
}

// K971
func TestOpenSyncsParentThatKilledProcessCreated(t *testing.T) {
	fileSystem := newCrashFileSystem(nil)
	require.NoError(t, fileSystem.MakeDirectory("/var"))
	mustOpen(t, fileSystem)
	requireDurable(t, fileSystem.root)
}

// forgetSyncs makes the files below directory as volatile as a fresh copy of them.
func forgetSyncs(directory *inode) {
	for _, child := range directory.children {
		child.durableData = nil
		forgetSyncs(child)
	}
}

func TestOpenMakesCopiedDirectoryDurable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	fileSystem := newCrashFileSystem(random)
	d, state := mustOpen(t, fileSystem), newLogState()
	for d.Replicas().active == d.Replicas().segments[0] || d.Replicas().active.end == 0 {
		state.mutateRandomly(random, d.Replicas(), 1000)
		syncLog(t, d.Replicas())
		require.NoError(t, d.Replicas().runMaintenance())
	}
	require.NoError(t, d.Close())

	forgetSyncs(fileSystem.root)
	mustOpen(t, fileSystem)
	requireDurable(t, fileSystem.root)
}

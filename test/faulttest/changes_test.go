package faulttest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
)

// feedReader is a series of 'roamkv changes' processes with one cursor file.
type feedReader struct {
	cluster *cluster
	flags   []string
	command *exec.Cmd
	output  *bytes.Buffer

	// last has the last change of each key, including deletions.
	last map[string]admin.Change
}

func (c *cluster) newFeedReader(cursor string, flags ...string) *feedReader {
	flags = append(flags, "--cursor", cursor, "--cursor-file", filepath.Join(c.directory, newKey("cursor")))
	r := &feedReader{cluster: c, flags: flags, last: map[string]admin.Change{}}
	c.t.Cleanup(func() {
		if r.command != nil {
			_ = r.command.Process.Kill() // fails only if it has exited
			_ = r.command.Wait()
		}
	})
	return r
}

// start runs the reader through a random node.
func (r *feedReader) start(flags ...string) {
	c := r.cluster
	r.command, r.output = exec.Command(filepath.Join(binaryDirectory, "roamkv"),
		slices.Concat([]string{"changes", "--address", c.pickNode().process.Load().httpAddress}, r.flags, flags)...), new(bytes.Buffer)
	r.command.Env, r.command.Stdout, r.command.Stderr, r.command.SysProcAttr = []string{}, r.output, new(bytes.Buffer), processAttributes
	require.NoError(c.t, startCommand(r.command))
}

// wait applies the complete lines of the process, and reports whether it has succeeded.
func (r *feedReader) wait() bool {
	const exitUnavailable = 4
	t, command := r.cluster.t, r.command
	r.command = nil
	err := command.Wait()
	require.Contains(t, []int{0, -1, exitUnavailable}, command.ProcessState.ExitCode(), "%s", command.Stderr)
	for line := range strings.Lines(r.output.String()) {
		var change admin.Change
		if strings.HasSuffix(line, "\n") {
			require.NoError(t, json.Unmarshal([]byte(line), &change))
			previous := r.last[string(change.Key)]
			require.GreaterOrEqual(t, change.Version, previous.Version, "the versions of %s", change.Key)
			r.last[string(change.Key)] = change
		}
	}
	return err == nil
}

func (r *feedReader) kill() {
	_ = r.command.Process.Kill() // fails only if it has exited
	r.wait()
}

// catchUp reads the changes up to now.
func (r *feedReader) catchUp() {
	r.cluster.waitUntil("a reader of changes catches up", func() bool {
		r.start("--once")
		return r.wait()
	})
}

// collectChanges catches up until the feed itself has shown every expiry.
func (c *cluster) collectChanges(readers ...*feedReader) (last map[string]admin.Change, copied contents) {
	c.waitUntil("the feed shows all expiries", func() bool {
		last, copied = map[string]admin.Change{}, contents{}
		for _, reader := range readers {
			reader.catchUp()
			for key, change := range reader.last {
				require.NotContains(c.t, last, key, "two parts have one key")
				last[key] = change
				copied.applyChange(change)
			}
		}
		return !copied.hasPendingExpiry()
	})
	return last, copied
}

// takeCursor returns one for the present time.
func (c *cluster) takeCursor() string {
	path := filepath.Join(c.directory, newKey("cursor"))
	c.waitUntil("a node returns a cursor", func() bool {
		return runBinary("changes", "--once", "--cursor-file", path, "--address", c.pickNode().process.Load().httpAddress) == nil
	})
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	return strings.TrimSpace(string(content))
}

// hasLocatedHolders reports whether the holders and tokens in last are those of the cluster. A lookup writes nothing.
func (c *cluster) hasLocatedHolders(last map[string]admin.Change) bool {
	for key, change := range last {
		if change.Token == 0 {
			continue
		}
		located, err := c.pickNode().process.Load().admin.LocateRecord(c.t.Context(), key)
		if err != nil || located.Holder != change.Holder || change.IsHeld != (located.Holder != "") || change.IsHeld && located.Token != change.Token {
			c.logEvent("%s is at %+v (%v), and the feed has %+v", key, located, err, change)
			return false
		}
	}
	return true
}

// feedFaults each end before the next begins.
var feedFaults = []func(*cluster){
	func(c *cluster) { c.findLeader().kill() },
	func(c *cluster) { c.killTogether(c.nodes...) },
	func(c *cluster) {
		wiped := c.pickNode()
		wiped.kill()
		wiped.wipeDisk()
	},
	func(c *cluster) { c.pickNode().pause() },
	func(c *cluster) { c.pickNode().beginDrain() },
	func(c *cluster) { c.pickNode().kill() },
}

func TestFeedConvergesWhileNodesAndReadersAreKilled(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]clusterOptions{
		"3 nodes":    {nodeCount: 3, durability: roamkv.DiskDurability},
		"owner logs": newLoggingOptions(6, roamkv.DiskDurability),
	} {
		t.Run(name, func(t *testing.T) {
			c := createCluster(t, options)
			c.repairAll()
			c.checkFeedConvergence()
		})
	}
}

func (c *cluster) checkFeedConvergence() {
	const partCount = 2
	cursor := c.takeCursor()
	var parts []*feedReader
	for part := range partCount {
		parts = append(parts, c.newFeedReader(cursor, "--part", fmt.Sprintf("%d/%d", part, partCount)))
		parts[part].start()
	}
	restartReader := func() {
		time.Sleep(rand.N(faultDuration / 2))
		reader := pickOne(parts)
		if reader.kill(); len(c.listRunning()) == 0 {
			c.startStopped()
		}
		reader.start()
	}
	load := c.startChurn()
	for _, inject := range feedFaults {
		load.waitForWrites()
		inject(c)
		restartReader()
		restartReader()
		c.repairAll()
		restartReader()
	}
	load.waitForWrites()
	load.stop()
	for _, reader := range parts {
		reader.kill()
	}

	_, followed := c.collectChanges(parts...)
	// This reader has slept through all faults.
	_, replayed := c.collectChanges(c.newFeedReader(cursor))
	expected := c.readContents()
	c.requireEqualContents(expected, followed, "the readers that followed")
	c.requireEqualContents(expected, replayed, "the reader that began last")
	c.waitUntil("the feed has the holders, and the end of each crashed holder's sessions", func() bool {
		last, _ := c.collectChanges(parts...)
		return c.hasLocatedHolders(last)
	})
}

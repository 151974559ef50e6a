package faulttest

import (
	_ "embed"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/placement"
	"github.com/roamkv/roamkv/internal/testing/mutation"
	"github.com/roamkv/roamkv/test/faulttest/internal/promises"
	"github.com/roamkv/roamkv/test/internal/stalls"
)

var (
	promisesDuration  = flag.Duration("promises", 0, "duration of the random faults that TestPromises adds to its fixed ones, with a long outage")
	promisesNodeCount = flag.Int("promises-nodes", 6, "number of nodes in TestPromises")
)

// longOutage exceeds the default grace period, and the time for which a record keeps a request id.
const longOutage = 45 * time.Second

// faultFreePeriod lets records forget request ids, whose retention each outage starts again.
const faultFreePeriod = 80 * time.Second

//go:embed testdata/volatile_files.go.txt
var volatileFilesSource string

// hangSuffix, after the name of a data directory, names the file that makes its syncs hang.
const hangSuffix = ".hang"

// dropUnsyncedWrites makes each kill of a node a power loss of its machine.
var dropUnsyncedWrites = mutation.Patch{
	Scope: "runtime/node",
	Old:   "startOnFileSystem(config, storage.OSFileSystem{}) }",
	New:   "startOnFileSystem(config, volatileFileSystem{hangPath: config.DataDir + `" + hangSuffix + "`}) }\n" + volatileFilesSource,
}

// TestPromises checks the history of package promises, with and without owner logs.
// It runs beside no other scenario, which its overload would disturb.
func TestPromises(t *testing.T) {
	variants := map[string][]mutation.Patch{"without logs": nil, "with logs": {setMinLogMemberCount(logHolderCount)}}
	if *promisesNodeCount >= placement.DefaultConfig().MinLogMemberCount {
		variants = map[string][]mutation.Patch{"with logs": nil}
	}
	for name, patches := range variants {
		t.Run(name, func(t *testing.T) {
			p := startPromiseRun(t, name == "with logs", patches...)
			p.runEpisode(p.isolateNode, p.pauseNode)
			p.runEpisode(p.overloadCluster, p.crashNode)
			p.runEpisode(p.cutAllPower)
			if *promisesDuration > 0 {
				p.runRandomEpisodes(*promisesDuration / 2)
				time.Sleep(faultFreePeriod)
				p.runEpisode(func() time.Duration { return p.cutAllPower() + longOutage })
				p.runRandomEpisodes(*promisesDuration / 2)
			}
			report := p.finishRun()
			t.Logf("calls by outcome: %v", report.CallCounts)
			for _, promise := range promises.Promises {
				t.Logf("%9d checks: %s", report.CheckCounts[promise], promise)
				assert.True(t, *promisesDuration == 0 || report.CheckCounts[promise] > 0, "the run never tested %q", promise)
			}
			p.reportViolations(report)
		})
	}
}

// promiseRun injects faults, and tells the run about each.
type promiseRun struct {
	*cluster
	run *promises.Run
	// hasBadDisk keeps an episode within the assumption of one bad disk at a time.
	hasBadDisk bool
}

func startPromiseRun(t *testing.T, hasLogs bool, patches ...mutation.Patch) *promiseRun {
	directory := buildPatchedBinaries(t, append(patches, dropUnsyncedWrites)...)
	c := createCluster(t, clusterOptions{nodeCount: *promisesNodeCount, zoneCount: 3, durability: "disk", binaryDirectory: directory})
	c.repairAll()
	c.killAll()
	for _, n := range c.nodes {
		n.saveDisk()
	}
	if c.repairAll(); hasLogs {
		c.waitUntilLogging()
	}
	p := &promiseRun{cluster: c}
	p.run = promises.Start(t, promises.Config{
		ListProcesses: p.listProcesses, RunCommand: runBinary, Timeout: c.options.timeout, Scale: min(runtime.NumCPU()/3+1, 4),
	})
	time.Sleep(faultDuration)
	return p
}

func getProcessName(n *node, running *process) string {
	return fmt.Sprint(n, "/", running.id)
}

func listProcessNames(nodes ...*node) (names []string) {
	for _, n := range nodes {
		names = append(names, getProcessName(n, n.process.Load()))
	}
	return names
}

func (p *promiseRun) listProcesses() (processes []promises.Process) {
	for _, n := range p.nodes {
		if current := n.process.Load(); current.isRunning() && current.connection.Load() != nil {
			processes = append(processes, promises.Process{
				Name: getProcessName(n, current), ClientAddress: current.clientAddress, HTTPAddress: current.httpAddress, IsEmbedded: n.isEmbedded,
			})
		}
	}
	return processes
}

// runEpisode starts faults one after another. Each returns how long it should then last.
func (p *promiseRun) runEpisode(faults ...func() time.Duration) {
	var repairAt time.Time
	for _, inject := range faults {
		if duration := inject(); time.Until(repairAt) < duration {
			repairAt = time.Now().Add(duration)
		}
		time.Sleep(rand.N(faultDuration / 2))
	}
	time.Sleep(time.Until(repairAt))
	p.run.RepairFaults(p.repairAll)
	p.hasBadDisk = false
	time.Sleep(rand.N(faultDuration))
}

func (p *promiseRun) runRandomEpisodes(duration time.Duration) {
	faults := []func() time.Duration{
		p.crashNode, p.crashNode, p.crashZone, p.drainNode, p.pauseNode, p.pauseNode, p.isolateNode, p.breakLinks, p.overloadCluster, p.stepClock,
	}
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		episode := []func() time.Duration{pickOne(faults), pickOne(faults), pickOne(faults)}[rand.IntN(3):]
		if rand.IntN(4) == 0 {
			episode = append(episode, pickOne([]func() time.Duration{p.cutAllPower, p.cutAllPower, p.pauseAllNodes}))
		}
		p.runEpisode(episode...)
	}
}

// drawDuration returns a time that may exceed the workloads' short grace period.
func drawDuration() time.Duration {
	return pickOne([]time.Duration{rand.N(faultDuration), rand.N(5 * faultDuration)})
}

// cutPower kills nodes, which must run with dropUnsyncedWrites. The syncs of hanging, a subset of them, stop lead
// earlier, so that a write is lost if it is acknowledged before its sync there.
func (c *cluster) cutPower(nodes, hanging []*node, lead time.Duration) {
	for _, n := range hanging {
		require.NoError(c.t, os.WriteFile(n.getDataDirectory()+hangSuffix, nil, 0o600))
	}
	time.Sleep(lead)
	c.killTogether(nodes...)
	for _, n := range hanging {
		n.waitForExit()
		require.NoError(c.t, os.Remove(n.getDataDirectory()+hangSuffix))
	}
}

// stopNodes cuts the power of nodes, and may change the disk or the address of one.
func (p *promiseRun) stopNodes(kind promises.FaultKind, nodes ...*node) {
	p.run.BeginFault(kind, listProcessNames(nodes...)...)
	p.cutPower(nodes, nodes, rand.N(toleratedPause))
	if !p.hasBadDisk {
		pickOne(restartChanges).inject(pickOne(nodes))
		p.hasBadDisk = true
	}
}

func (p *promiseRun) crashNode() time.Duration {
	p.stopNodes(promises.Crash, pickOne(p.nodes))
	return drawDuration()
}

func (p *promiseRun) crashZone() time.Duration {
	zone := pickOne(p.nodes).zone
	p.stopNodes(promises.Crash, slices.DeleteFunc(slices.Clone(p.nodes), func(n *node) bool { return n.zone != zone })...)
	return drawDuration()
}

// cutAllPower must be the last fault of its episode. The outage outlasts a short grace period.
func (p *promiseRun) cutAllPower() time.Duration {
	p.stopNodes(promises.Outage, p.nodes...)
	return 3 * faultDuration
}

// pauseAllNodes must be the last fault of its episode too.
func (p *promiseRun) pauseAllNodes() time.Duration {
	for _, kind := range []promises.FaultKind{promises.Outage, promises.Stall} {
		p.run.BeginFault(kind, listProcessNames(p.nodes...)...)
	}
	for _, n := range p.nodes {
		n.pause()
	}
	return 3 * faultDuration
}

func (p *promiseRun) drainNode() time.Duration {
	// A second fault can keep a drain from finishing, so the drain ends as a crash.
	target := pickOne(p.nodes)
	p.run.BeginFault(promises.Drain, listProcessNames(target)...)
	if current := target.process.Load(); current.connection.Load() != nil {
		target.beginDrain()
		select {
		case <-current.exited:
		case <-time.After(2 * faultDuration):
			target.kill()
		}
	}
	return drawDuration()
}

func (p *promiseRun) pauseNode() time.Duration {
	target := pickOne(p.nodes)
	p.run.BeginFault(promises.Stall, listProcessNames(target)...)
	target.pause()
	return drawDuration()
}

// isolateNode lasts long enough for the node to report its isolation.
func (p *promiseRun) isolateNode() time.Duration {
	target := pickOne(p.nodes)
	p.run.BeginFault(promises.Isolation, listProcessNames(target)...)
	p.network.isolateNodes(pickOne([]linkState{linkDropping, linkDelaying}), target)
	return 3*faultDuration + rand.N(faultDuration)
}

// breakLinks cuts random links in one direction or both. Any node may then be expelled.
func (p *promiseRun) breakLinks() time.Duration {
	p.run.BeginFault(promises.BrokenLinks, listProcessNames(p.nodes...)...)
	side, state := []*node{pickOne(p.nodes), pickOne(p.nodes)}, pickOne([]linkState{linkDropping, linkDelaying})
	others := excludeNodes(p.nodes, side...)
	switch others = others[rand.IntN(2):]; rand.IntN(3) {
	case 0:
		p.network.setLinks(side, others, state)
	case 1:
		p.network.setLinks(others, side, state)
	default:
		p.network.isolateNodes(state, side...)
	}
	return drawDuration()
}

func (p *promiseRun) overloadCluster() time.Duration {
	p.run.BeginFault(promises.Stall, listProcessNames(p.nodes...)...)
	p.goroutines.Go(func() { p.run.Overload(faultDuration) })
	return faultDuration + p.options.timeout
}

// stepClock sets the wall clock of one node, until its next step or restart.
func (p *promiseRun) stepClock() time.Duration {
	offset, duration := pickOne([]time.Duration{-40 * 24 * time.Hour, -3 * time.Second, 0, 3 * time.Second, 40 * 24 * time.Hour}), drawDuration()
	if current := p.nodes[1].process.Load(); current.connection.Load() != nil {
		p.logEvent("step the clock of %s by %v", p.nodes[1], offset)
		(*current.connection.Load()).(rpcConnection).Go("Service.SetWallClockOffset", offset, new(struct{}), nil)
	}
	return duration
}

func (p *promiseRun) finishRun() *promises.Report {
	p.run.Finish()
	for _, stall := range stalls.List() {
		p.run.RecordStall(stall.Start, stall.End)
	}
	return p.run.Check()
}

// reportViolations fails the test with the first violations of each promise.
func (p *promiseRun) reportViolations(report *promises.Report) {
	const maxExampleCount = 5
	counts := map[promises.Promise]int{}
	var examples []string
	for _, violation := range report.Violations {
		if counts[violation.Promise]++; counts[violation.Promise] <= maxExampleCount {
			path, err := report.WriteEvidence(violation, p.directory)
			require.NoError(p.t, err)
			examples = append(examples, fmt.Sprintf("%v; see %s", violation, path))
		}
	}
	assert.Empty(p.t, counts, strings.Join(examples, "\n"))
}

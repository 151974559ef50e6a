package faulttest

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
)

// regionDelay is added to each direction of the link between a mirror and its source.
const regionDelay = 40 * time.Millisecond

// openHTTPProxies returns, for each node, an address of its HTTP port that outlasts its restarts.
func (c *cluster) openHTTPProxies(delay time.Duration) (addresses []string) {
	for _, n := range c.nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(c.t, err)
		c.closers, addresses = append(c.closers, listener), append(addresses, listener.Addr().String())
		c.goroutines.Go(func() {
			for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
				c.goroutines.Go(func() { n.relayHTTP(inbound, delay) })
			}
		})
	}
	return addresses
}

func (n *node) relayHTTP(inbound net.Conn, delay time.Duration) {
	defer inbound.Close()
	if !n.isRunning() {
		return
	}
	if outbound, err := net.Dial("tcp", n.process.Load().httpAddress); err == nil {
		n.cluster.goroutines.Go(func() { copyWithDelay(outbound, inbound, delay) })
		copyWithDelay(inbound, outbound, delay)
	}
}

// copyWithDelay closes destination once source has ended.
func copyWithDelay(destination io.WriteCloser, source io.Reader, delay time.Duration) {
	type chunk struct {
		data  []byte
		dueAt time.Time
	}
	chunks := make(chan chunk, 256)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 32<<10)
		for count, err := source.Read(buffer); err == nil; count, err = source.Read(buffer) {
			chunks <- chunk{bytes.Clone(buffer[:count]), time.Now().Add(delay)}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueAt))
		_, _ = destination.Write(next.data) // A failure also ends the other direction.
	}
	destination.Close()
}

// mirrorService is a series of 'roamkv mirror' processes.
type mirrorService struct {
	standby   *cluster
	arguments []string
	command   *exec.Cmd
	exited    chan struct{}
}

func newMirrorService(source, standby *cluster) *mirrorService {
	addresses := standby.openHTTPProxies(0)
	m := &mirrorService{standby: standby, arguments: slices.Concat([]string{"mirror"}, source.openHTTPProxies(regionDelay),
		[]string{"--address", addresses[0], "--fallback-address", strings.Join(addresses[1:], ",")})}
	m.start()
	source.t.Cleanup(func() {
		_ = m.command.Process.Kill() // fails only if it has exited
		<-m.exited
	})
	return m
}

func (m *mirrorService) start() {
	c := m.standby
	c.logEvent("start the mirror")
	logFile, err := os.OpenFile(filepath.Join(c.directory, "mirror.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(c.t, err)
	defer logFile.Close()
	command, exited := exec.Command(filepath.Join(binaryDirectory, "roamkv"), m.arguments...), make(chan struct{})
	command.Env, command.Stderr, command.SysProcAttr = []string{"GORACE=halt_on_error=1"}, logFile, processAttributes
	require.NoError(c.t, startCommand(command))
	m.command, m.exited = command, exited
	go func() {
		defer close(exited)
		_ = command.Wait() // restart reads the exit code
	}()
}

// restart accepts that the mirror has exited only because a cluster was unavailable at its start.
func (m *mirrorService) restart() {
	const exitUnavailable = 4
	_ = m.command.Process.Kill() // fails only if it has exited
	<-m.exited
	require.Contains(m.standby.t, []int{-1, exitUnavailable}, m.command.ProcessState.ExitCode(), "see mirror.log in %s", m.standby.directory)
	m.start()
}

// waitUntilCurrent returns once the standby claims every earlier write of the source.
func (m *mirrorService) waitUntilCurrent() {
	var standbyNow time.Time
	m.standby.waitUntil("the standby is current", func() bool {
		if isClosed(m.exited) {
			m.restart()
		}
		n := m.standby.pickNode()
		if terms, err := n.process.Load().admin.GetTerms(m.standby.t.Context()); standbyNow.IsZero() && err == nil {
			standbyNow = terms.ClusterTime
		}
		state := n.getStatus().Standby
		return state != nil && !state.IsCopying && !standbyNow.IsZero() && state.CompleteAt.After(standbyNow)
	})
}

// requireRefusals tries to write and to read on every running node that speaks the Redis protocol.
func (c *cluster) requireRefusals() {
	for _, n := range c.listRunning() {
		if !n.isEmbedded {
			client := redis.NewClient(&redis.Options{Addr: n.process.Load().clientAddress, MaxRetries: -1, ReadTimeout: waitTimeout})
			require.ErrorContains(c.t, client.Set(c.t.Context(), "intruder", "value", 0).Err(), "TRYAGAIN", n.name)
			require.ErrorContains(c.t, client.Get(c.t.Context(), "churn-hot-0").Err(), "TRYAGAIN", n.name)
			client.Close()
		}
	}
}

// acquireToken returns the token of a new handle of key.
func (c *cluster) acquireToken(key string) (token uint64) {
	client := redis.NewClient(&redis.Options{Addr: c.nodes[0].process.Load().clientAddress})
	defer client.Close()
	c.waitUntil("an acquire succeeds", func() bool {
		var err error
		token, err = client.Do(c.t.Context(), "ROAM.ACQUIRE", key).Uint64()
		return err == nil
	})
	return token
}

func TestMirrorConvergesWhileBothClustersAndMirrorAreKilled(t *testing.T) {
	source := createCluster(t, clusterOptions{nodeCount: 3, durability: roamkv.DiskDurability})
	standby := createCluster(t, clusterOptions{nodeCount: 4, partitionCount: 37, isSerial: true})
	standby.nodes[0].wipeDisk()
	standby.runInit("--standby")
	standby.isStandby = true
	standby.startStopped()
	source.repairAll()
	standby.repairAll()
	load := source.startChurn()
	load.waitForWrites()

	// A mirror that dies during its copy leaves records that the source deletes before the next one.
	mirror := newMirrorService(source, standby)
	standby.waitUntil("the copy begins", func() bool {
		if isClosed(mirror.exited) {
			mirror.restart()
		}
		state := standby.pickNode().getStatus().Standby
		return state != nil && state.Source != ""
	})
	time.Sleep(rand.N(8 * regionDelay))
	mirror.restart()
	for index, inject := range feedFaults {
		load.waitForWrites()
		inject(source)
		feedFaults[(index+1)%len(feedFaults)](standby)
		if time.Sleep(rand.N(faultDuration)); index%2 == 0 {
			mirror.restart()
		}
		standby.endFaults()
		source.repairAll()
		standby.repairAll()
		standby.requireRefusals()
		mirror.waitUntilCurrent()
	}
	load.stop()
	// A write of unknown outcome takes effect by the time at which a scan has read its key.
	var expected contents
	source.waitUntil("the records of the source have expired", func() bool {
		expected = source.readContents()
		return !expected.hasPendingExpiry()
	})
	mirror.waitUntilCurrent()

	standby.findLeader().kill()
	standby.waitUntil("the promotion succeeds", func() bool {
		return runBinary("promote", "--address", standby.pickNode().process.Load().httpAddress) == nil
	})
	// The source changes its homes, and issues a token, after the promotion.
	source.killAll()
	source.repairAll()
	lastToken := source.acquireToken("unseen")
	source.startChurn().waitForWrites()
	standby.waitUntil("the mirror exits", func() bool { return isClosed(mirror.exited) })
	require.Equal(t, 3, mirror.command.ProcessState.ExitCode())

	standby.isStandby = false
	standby.killAll()
	standby.repairAll()
	standby.requireEqualContents(expected, standby.readContents(), "the promoted standby")
	require.Greater(t, standby.acquireToken("unseen"), lastToken)
}

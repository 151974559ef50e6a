// Package busyhost tests a node in a process whose own goroutines fill every processor.
package busyhost

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/test/internal/stalls"
)

// configVariable holds the roamkv.Config of a test that runs as the host.
const configVariable = "BUSY_HOST_CONFIG"

const (
	defaultHandshakeCount = 2500
	// A starved node stays for 10 s from its last renewal (M16), which precedes the load by less than 1 s.
	minStarvedDuration = 9 * time.Second
	// loadTimesKey has the loadTimes of a host that has been expelled.
	loadTimesKey = "load_times"
)

type loadTimes struct{ StartedAt, EndedAt time.Time }

// expulsion has times from the start of the load.
type expulsion struct{ delay, loadDuration time.Duration }

var handshakeCount = flag.Int("handshakes", defaultHandshakeCount,
	"size of the burst of TLS handshakes; a larger one may outlast the limit of M14, and must only keep the handles")

func TestMain(m *testing.M) {
	roamkv.EnableExitWatcher()
	os.Exit(m.Run())
}

func TestSpinningGoroutines(t *testing.T) {
	expelled := runInHost(t, 1, func() {
		deadline := time.Now().Add(5 * time.Second)
		runTogether(64, func(int) { spinUntil(deadline) })
	})
	require.Nil(t, expelled, "the node was expelled")
}

func TestBurstOfShortTasks(t *testing.T) {
	expelled := runInHost(t, 1, func() {
		runTogether(25_000, func(int) { spinUntil(time.Now().Add(200 * time.Microsecond)) })
	})
	require.Nil(t, expelled, "the node was expelled")
}

func TestBurstOfHandshakes(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), key.Public(), key)
	require.NoError(t, err)
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, InsecureSkipVerify: true}
	expelled := runInHost(t, 2, func() {
		runTogether(*handshakeCount, func(int) {
			client, server := net.Pipe()
			var serving sync.WaitGroup
			serving.Go(func() { assert.NoError(t, tls.Server(server, config).Handshake()) })
			assert.NoError(t, tls.Client(client, config).Handshake())
			serving.Wait()
		})
	})
	if expelled == nil || *handshakeCount > defaultHandshakeCount {
		return
	}
	// Only on a slow machine does the burst outlast the time for which a starved node may stay.
	require.GreaterOrEqual(t, expelled.loadDuration, minStarvedDuration, "the node was expelled after %v", expelled.delay)
	require.Positive(t, expelled.delay, "no departure of the node was recorded")
	require.GreaterOrEqual(t, expelled.delay, minStarvedDuration, "the node was expelled too early")
}

// runInHost starts a cluster, and repeats the test in a child process that joins it and runs load.
// It returns nil unless the child was expelled. Only the parent times that, because a starved child learns of it late.
func runInHost(t *testing.T, processorCount int, load func()) *expulsion {
	if encoded := os.Getenv(configVariable); encoded != "" {
		var config roamkv.Config
		require.NoError(t, json.Unmarshal([]byte(encoded), &config))
		runtime.GOMAXPROCS(processorCount)
		requireHandlesOutlast(t, config, load)
		return nil
	}
	if testing.Short() {
		t.Skip("fills processors for seconds")
	}
	require.NoError(t, startProbes())
	cluster := testcluster.Start(t, testcluster.Options{})
	config := cluster.Config(0)
	config.Name, config.DataDir, config.ListenAddress, config.Logger = "host", t.TempDir(), "127.0.0.1:0", nil
	encoded, err := json.Marshal(config)
	require.NoError(t, err)
	host := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$", fmt.Sprint("-handshakes=", *handshakeCount))
	host.Env, host.Stdout, host.Stderr = append(os.Environ(), configVariable+"="+string(encoded)), t.Output(), t.Output()
	listDepartureTimes := watchDepartures(t.Context(), cluster.Node(0), config.Name)
	require.NoError(t, host.Run())

	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	stored, err := cluster.Node(0).Get(ctx, loadTimesKey)
	require.NoError(t, err)
	if !stored.Exists() {
		return nil
	}
	var times loadTimes
	require.NoError(t, json.Unmarshal([]byte(stored.Value()), &times))
	expelled := &expulsion{loadDuration: times.EndedAt.Sub(times.StartedAt)}
	for _, departedAt := range listDepartureTimes() {
		if departedAt.After(times.StartedAt) {
			skipIfStalled(t, departedAt)
			expelled.delay = departedAt.Sub(times.StartedAt)
			break
		}
	}
	return expelled
}

// startProbes runs in the parent, so the host's goroutines cannot delay the probes.
var startProbes = sync.OnceValue(stalls.StartProcessorProbes)

// skipIfStalled ends the test if the machine stopped a processor just before departedAt, and for longer than
// a lease tolerates. The watcher may have been on that processor. The child has checked its handles either way.
func skipIfStalled(t *testing.T, departedAt time.Time) {
	const toleratedPause, maxExpulsionDelay = 250 * time.Millisecond, time.Second
	if slices.ContainsFunc(stalls.List(), func(stall stalls.Stall) bool {
		return stall.End.Sub(stall.Start) > toleratedPause && stall.Start.Before(departedAt) && departedAt.Sub(stall.End) < maxExpulsionDelay
	}) {
		t.Skip("the handles have lasted, but a stall of the machine can explain the expulsion")
	}
}

// watchDepartures records when observer sees the departures of the node with name, until listTimes is called.
func watchDepartures(ctx context.Context, observer *roamkv.Node, name string) (listTimes func() []time.Time) {
	ctx, cancel := context.WithCancel(ctx)
	var times []time.Time
	var watching sync.WaitGroup
	watching.Go(func() {
		for departure := range observer.Departures(ctx) {
			if departure.Name == name {
				times = append(times, time.Now())
			}
		}
	})
	return func() []time.Time {
		cancel()
		watching.Wait()
		return times
	}
}

func requireHandlesOutlast(t *testing.T, config roamkv.Config, load func()) {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	host, err := roamkv.Open(ctx, config)
	require.NoError(t, err)
	defer host.Close()
	handles := make([]*roamkv.Handle, 1000)
	for index := range handles {
		handles[index], err = host.Acquire(t.Context(), fmt.Sprint("device:", index))
		require.NoError(t, err)
	}
	incarnation, times := node.From(host).Self(), loadTimes{StartedAt: time.Now()}
	load()
	times.EndedAt = time.Now()
	runTogether(len(handles), func(index int) {
		err := handles[index].Set(t.Context(), "value")
		// A write that is in flight at an expulsion has an unknown outcome (H8). The parent judges that expulsion.
		if errors.Is(err, roamkv.ErrOutcomeUnknown) && strings.Contains(err.Error(), "has left the cluster") {
			err = handles[index].Set(t.Context(), "value")
		}
		assert.NoError(t, err)
	})
	if node.From(host).Self() != incarnation {
		encoded, err := json.Marshal(times)
		require.NoError(t, err)
		require.NoError(t, host.Set(t.Context(), loadTimesKey, string(encoded)))
	}
}

// runTogether makes count goroutines runnable at once, and waits for them.
func runTogether(count int, task func(index int)) {
	var goroutines sync.WaitGroup
	started := make(chan struct{})
	for index := range count {
		goroutines.Go(func() {
			<-started
			task(index)
		})
	}
	close(started)
	goroutines.Wait()
}

func spinUntil(deadline time.Time) {
	for time.Now().Before(deadline) {
	}
}

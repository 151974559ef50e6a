// Package busyhost tests a node in a process whose own goroutines fill every processor.
package busyhost

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// configVariable holds the roamkv.Config of a test that runs as the host.
const configVariable = "BUSY_HOST_CONFIG"

const (
	defaultHandshakeCount = 2500
	// No handshake begins after maxBurstDuration, so that a slow machine stays within the 10 s of M14.
	maxBurstDuration = 5 * time.Second
)

var handshakeCount = flag.Int("handshakes", defaultHandshakeCount,
	"size of the burst of TLS handshakes; a larger one may outlast the limit of M14, and must only keep the handles")

func TestMain(m *testing.M) {
	roamkv.EnableExitWatcher()
	os.Exit(m.Run())
}

func TestSpinningGoroutines(t *testing.T) {
	wasExpelled := runInHost(t, 1, func() {
		deadline := time.Now().Add(5 * time.Second)
		runTogether(64, func(int) { spinUntil(deadline) })
	})
	require.False(t, wasExpelled, "the node was expelled")
}

func TestBurstOfShortTasks(t *testing.T) {
	wasExpelled := runInHost(t, 1, func() {
		runTogether(25_000, func(int) { spinUntil(time.Now().Add(200 * time.Microsecond)) })
	})
	require.False(t, wasExpelled, "the node was expelled")
}

func TestBurstOfHandshakes(t *testing.T) {
	wasExpelled := runInHost(t, 2, func() {
		key, err := rsa.GenerateKey(rand.Reader, 2048)
		require.NoError(t, err)
		certificate, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), key.Public(), key)
		require.NoError(t, err)
		config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, InsecureSkipVerify: true}
		deadline := time.Now().Add(maxBurstDuration)
		runTogether(*handshakeCount, func(int) {
			if *handshakeCount <= defaultHandshakeCount && time.Now().After(deadline) {
				return
			}
			client, server := net.Pipe()
			var serving sync.WaitGroup
			serving.Go(func() { assert.NoError(t, tls.Server(server, config).Handshake()) })
			assert.NoError(t, tls.Client(client, config).Handshake())
			serving.Wait()
		})
	})
	if *handshakeCount <= defaultHandshakeCount {
		require.False(t, wasExpelled, "the node was expelled")
	}
}

// runInHost starts a cluster, and repeats the test in a child process that joins it
// and runs load. Only the child can return true.
func runInHost(t *testing.T, processorCount int, load func()) (wasExpelled bool) {
	if encoded := os.Getenv(configVariable); encoded != "" {
		var config roamkv.Config
		require.NoError(t, json.Unmarshal([]byte(encoded), &config))
		runtime.GOMAXPROCS(processorCount)
		return requireHandlesOutlast(t, config, load)
	}
	if testing.Short() {
		t.Skip("fills processors for seconds")
	}
	config := testcluster.Start(t, testcluster.Options{}).Config(0)
	config.Name, config.DataDir, config.ListenAddress, config.Logger = "host", t.TempDir(), "127.0.0.1:0", nil
	encoded, err := json.Marshal(config)
	require.NoError(t, err)
	host := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$", fmt.Sprint("-handshakes=", *handshakeCount))
	host.Env, host.Stdout, host.Stderr = append(os.Environ(), configVariable+"="+string(encoded)), t.Output(), t.Output()
	require.NoError(t, host.Run())
	return false
}

func requireHandlesOutlast(t *testing.T, config roamkv.Config, load func()) (wasExpelled bool) {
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
	incarnation := node.From(host).Self()
	load()
	runTogether(len(handles), func(index int) { assert.NoError(t, handles[index].Set(t.Context(), "value")) })
	return node.From(host).Self() != incarnation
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

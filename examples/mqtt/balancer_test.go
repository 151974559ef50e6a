package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/roamkvtest"
)

// fleet is a cluster under load, whose clients connect through HAProxy.
type fleet struct {
	*load
	balancer *haproxy
	monitor  *device
}

func startFleet(t testing.TB, brokerCount, zoneCount, deviceCount int) *fleet {
	skipWithoutHAProxy(t)
	c := startClusterInZones(t, brokerCount, zoneCount)
	f := &fleet{&load{cluster: c}, startHAProxy(c), &device{id: willTopic}}
	c.dialedAddresses = []string{f.balancer.address}
	ctx := t.Context()
	t.Cleanup(f.goroutines.Wait)
	waitUntilLost := func(current *connection) {
		select {
		case <-current.lost:
		case <-ctx.Done():
		}
	}
	f.maintainConnection(ctx, f.monitor, 0, waitUntilLost)
	devices := make([]*device, deviceCount)
	for index := range devices {
		devices[index] = &device{id: fmt.Sprint("device-", index), hasWill: true, hasPrivateTopic: index%2 == 0}
		f.maintainConnection(ctx, devices[index], 0, waitUntilLost)
	}
	for index := range brokerCount {
		f.startBackEnd(ctx, index, devices)
	}
	f.waitForDeliveries(nil)
	return f
}

// rollByZone runs 'roamkv roll', and returns a broker's most connections, divided by their mean.
func (f *fleet) rollByZone() (peakShare float64) {
	directory := f.t.TempDir()
	executable := filepath.Join(directory, "roamkv")
	output, err := exec.Command("go", "-C", "../..", "build", "-o", executable, "./cmd/roamkv").CombinedOutput()
	require.NoError(f.t, err, "%s", output)

	// The restart command creates a file, and waits until this goroutine has removed it.
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Duration(f.zoneCount)*waitTimeout)
	roll := exec.CommandContext(ctx, executable, "roll", "--address", f.httpAddresses[0], "--password-file", f.getPasswordPath(), "--ca-file", f.policy.CertificateFile,
		"--", "sh", "-c", `touch "$0"; while [ -e "$0" ]; do sleep 0.1; done`, filepath.Join(directory, "{node}"))
	roll.WaitDelay = time.Second
	finished := make(chan error, 1)
	go func() {
		defer cancel()
		var err error
		output, err = roll.CombinedOutput()
		finished <- err
	}()
	f.balancer.runCommand("clear counters")
	isDraining, restartCount := map[int]bool{}, 0
	for ; len(finished) == 0; time.Sleep(roamkvtest.PollInterval) {
		for index, broker := range f.processes {
			path := filepath.Join(directory, fmt.Sprint("broker-", index))
			if _, err := os.Stat(path); err == nil && !isDraining[index] {
				f.sendSignal(index, syscall.SIGTERM)
				isDraining[index] = true
			}
			if isDraining[index] && len(broker.exited) > 0 {
				require.NoError(f.t, <-broker.exited)
				f.startBroker(index)
				require.NoError(f.t, os.Remove(path))
				isDraining[index] = false
				restartCount++
			}
		}
	}
	require.NoError(f.t, <-finished, "%s", output)
	require.Len(f.t, f.processes, restartCount)
	f.waitForDeliveries(nil)

	connectionCount := 0
	for _, count := range f.balancer.readCounters("scur") {
		connectionCount += count
	}
	return float64(slices.Max(f.balancer.readCounters("smax"))*len(f.processes)) / float64(connectionCount)
}

// injectFault sends signal to the busiest broker, and returns the time until each of its
// clients has a CONNACK from another. The fault lasts at least minDuration.
func (f *fleet) injectFault(signal syscall.Signal, minDuration time.Duration, repair func(index int)) (outage time.Duration) {
	counts := f.balancer.readCounters("scur")
	index := slices.Index(counts, slices.Max(counts))
	expectedCount, startedAt := f.reconnectCount.Load()+int64(counts[index]), time.Now()
	f.sendSignal(index, signal)
	f.waitUntil("the broker's clients have reconnected", func() bool { return f.reconnectCount.Load() >= expectedCount })
	outage = time.Since(startedAt)
	f.waitForDeliveries(nil)
	time.Sleep(minDuration - time.Since(startedAt))
	repair(index)
	f.waitUntilReady()
	f.waitForDeliveries(nil)
	require.Equal(f.t, expectedCount, f.reconnectCount.Load(), "the clients of other brokers must stay connected")
	return outage
}

// isolateAll cuts the network between all brokers, which must make HAProxy neither close
// nor refuse a connection.
func (f *fleet) isolateAll() {
	const maxMarkDownDelay = 2 * time.Second
	expectedCount := f.disconnectCount.Load()
	for index := range f.processes {
		f.sendSignal(index, isolateSignal)
	}
	f.waitUntil("no broker asks for devices", func() bool {
		return !strings.Contains(f.balancer.runCommand("show stat accepting 4 -1"), ",UP,")
	})
	time.Sleep(time.Second + maxMarkDownDelay) // A broker is isolated a second after it is not ready.
	connected := make(chan error, 1)
	go func() {
		opened, err := f.tryConnect(&device{id: "new"}, 0)
		if err == nil {
			opened.Disconnect(disconnectTimeoutMilliseconds)
		}
		connected <- err
	}()
	for index := range f.processes {
		f.sendSignal(index, healSignal)
	}
	require.NoError(f.t, <-connected)
	f.waitUntilReady()
	f.waitForDeliveries(nil)
	require.Equal(f.t, expectedCount, f.disconnectCount.Load(), "a fault of the whole cluster must disconnect nobody")
}

// requireOnlyTrueWill causes a will that is due no earlier than any false one.
func (f *fleet) requireOnlyTrueWill() {
	lost := &device{id: "lost", hasWill: true}
	_, err := tryConnectTo(f.clientAddresses[0], lost)
	require.NoError(f.t, err)
	f.stopBroker(0, syscall.SIGKILL)
	f.waitUntil("the will is published", func() bool { return f.monitor.hasReceived(lost.id) })
	f.waitForDeliveries(nil)
	for id := range f.monitor.receivedAt.Range {
		require.Equal(f.t, lost.id, id, "a device that came back has no will")
	}
}

// runScenario fails if an acknowledged message is lost or a false will is published.
func (f *fleet) runScenario() (measurements map[string]float64) {
	const freezeDuration = gracePeriod + 2*time.Second
	measurements = map[string]float64{"roll-peak-share": f.rollByZone()}
	measurements["kill-s"] = f.injectFault(syscall.SIGKILL, 0, f.startBroker).Seconds()
	measurements["freeze-s"] = f.injectFault(syscall.SIGSTOP, freezeDuration, func(index int) { f.sendSignal(index, syscall.SIGCONT) }).Seconds()
	measurements["isolation-s"] = f.injectFault(isolateSignal, 0, func(index int) { f.sendSignal(index, healSignal) }).Seconds()
	f.isolateAll()
	f.requireOnlyTrueWill()
	measurements["messages"] = float64(f.acknowledgedCount.Load())
	return measurements
}

func TestFleetBehindHAProxyOutlastsRollAndFaults(t *testing.T) {
	const brokerCount, zoneCount, deviceCount = 6, 3, 120
	t.Log(startFleet(t, brokerCount, zoneCount, deviceCount).runScenario())
}

// BenchmarkFleetBehindHAProxy reports the longest outage of a device in each fault.
func BenchmarkFleetBehindHAProxy(b *testing.B) {
	const brokerCount, zoneCount, deviceCount = 12, 6, 3000
	f := startFleet(b, brokerCount, zoneCount, deviceCount)
	for unit, value := range f.runScenario() {
		b.ReportMetric(value, unit)
	}
	b.ReportMetric(0, "ns/op")
}

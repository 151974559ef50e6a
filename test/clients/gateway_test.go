package clients

import (
	"context"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var deviceCount = flag.Int("devices", 200, "the number of devices that write through each gateway in TestGatewayKeepsDevices")

func listDeviceIDs(prefix string, count int) (ids []string) {
	for index := range count {
		ids = append(ids, fmt.Sprint(prefix, index))
	}
	return ids
}

// TestGatewayKeepsDevices runs each client's example through a crash, a freeze and a drain of its local node, and a roll.
// Each gateway is given only the address of its local node.
func TestGatewayKeepsDevices(t *testing.T) {
	runForEachLanguage(t, func(t *testing.T, l language) {
		const localIndex, otherIndex, groupSize = 0, 1, 20
		directory := l.createProject(t, filepath.Join(clientsDirectory, l.name, "examples"))
		cluster := startProcessCluster(t)
		f := newFleet(t, cluster)
		gateway := f.startGateway(l, directory, cluster.nodes[localIndex].ClientAddress)
		otherGateway := f.startGateway(l, directory, cluster.nodes[otherIndex].ClientAddress)
		active := listDeviceIDs("active-", *deviceCount)
		idle, moved, abandoned := listDeviceIDs("idle-", groupSize), listDeviceIDs("moved-", groupSize), listDeviceIDs("abandoned-", groupSize)
		connection := f.connectDevices(gateway, slices.Concat(active, idle, moved))
		abandonedConnection := f.connectDevices(gateway, abandoned)
		kept := slices.Concat(active, idle, abandoned)
		f.waitForHolder(kept, cluster.nodes[localIndex].Name)

		trafficContext, stopTraffic := context.WithCancel(t.Context())
		var traffic sync.WaitGroup
		t.Cleanup(traffic.Wait)
		defer stopTraffic()
		traffic.Go(func() { f.sendCounts(trafficContext, connection, active) })
		traffic.Go(func() { f.sendPushes(trafficContext, slices.Concat(active, idle)) })
		runFault := func(name string, inject, repair func()) {
			f.isSaturating.Store(true)
			f.waitForRound(active)
			time.AfterFunc(time.Second, func() { f.isSaturating.Store(false) })
			startedAt := time.Now()
			inject()
			f.waitForRound(active)
			writtenAt := time.Now()
			repair()
			f.waitForHolder(kept, cluster.nodes[localIndex].Name)
			t.Logf("%s: all devices have written after %.1f s, and are back on their node %.1f s later",
				name, writtenAt.Sub(startedAt).Seconds(), time.Since(writtenAt).Seconds())
		}
		restartLocalNode := func() { cluster.restartNode(localIndex) }

		runFault("crash", func() { cluster.stopNode(localIndex, syscall.SIGKILL) }, restartLocalNode)
		runFault("freeze", func() {
			cluster.sendSignal(localIndex, syscall.SIGSTOP)
			for _, id := range moved {
				f.updateHistory(id, func(h *deviceHistory) { h.expectedCloseCount++ })
			}
			f.connectDevices(otherGateway, moved)
		}, func() {
			cluster.sendSignal(localIndex, syscall.SIGCONT)
			cluster.waitUntilHealthy()
		})
		runFault("drain", func() { cluster.stopNode(localIndex, syscall.SIGTERM) }, restartLocalNode)
		runFault("roll", func() {
			for index := range cluster.nodes {
				cluster.stopNode(index, syscall.SIGTERM)
				cluster.restartNode(index)
			}
		}, func() {})
		f.waitForHolder(moved, cluster.nodes[otherIndex].Name)

		stopTraffic()
		traffic.Wait()
		f.waitForEach("all replies and pushes have arrived", kept, func(h *deviceHistory) bool {
			return len(h.counts) >= h.requestCount && len(h.pushes) >= h.enqueuedCount
		})
		f.readStoredCounts(kept)
		for batch := range slices.Chunk(slices.Concat(active, idle), 4*pipelineLength) {
			f.sendToEach(connection, batch, "bye", func(h *deviceHistory) { h.expectedCloseCount++ })
			f.waitForEach("the sessions have ended", slices.Concat(batch, moved), func(h *deviceHistory) bool { return h.closeCount > 0 })
		}
		// These wills come last, so that a false one has had the time to arrive.
		for _, id := range abandoned {
			f.updateHistory(id, func(h *deviceHistory) { h.isAbandoned = true })
		}
		require.NoError(t, abandonedConnection.Close())
		f.waitForEach("the wills have arrived", abandoned, func(h *deviceHistory) bool { return h.hasWill })

		f.mutex.Lock()
		defer f.mutex.Unlock()
		require.NoError(t, checkHistories(f.histories))
		var writeCount, pushCount int
		for _, h := range f.histories {
			writeCount, pushCount = writeCount+h.requestCount, pushCount+h.enqueuedCount
		}
		t.Logf("checked %d writes and %d pushes of %d devices", writeCount, pushCount, len(f.histories))
	})
}

package transport

import (
	"runtime"
	"testing"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// BenchmarkRoundTrip measures a 1 KB frame and its echo, one at a time.
func BenchmarkRoundTrip(b *testing.B) {
	directory := createCredentials(b)
	replies, started := make(chan struct{}, 1), make(chan struct{})
	client := startPeer(b, directory, withFrameHandler(func(string, []byte) error { replies <- struct{}{}; return nil }))
	var server *testPeer
	server = startPeer(b, directory, withFrameHandler(func(fromAddress string, frame []byte) error {
		<-started
		server.Send(fromAddress, wire.DataLane, frame)
		server.Flush()
		return nil
	}))
	close(started)
	frame := make([]byte, 1024)
	b.ReportAllocs()
	for b.Loop() {
		client.Send(server.Address(), wire.DataLane, frame)
		client.Flush()
		<-replies
	}
	stats := server.Stats()
	b.ReportMetric(float64(stats.Reads+stats.Writes)/float64(b.N), "syscalls/end")
}

// BenchmarkIdleConnections measures the heap and stack of each end of a full mesh.
func BenchmarkIdleConnections(b *testing.B) {
	const peerCount = 30
	directory := createCredentials(b)
	measureMemory := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	for b.Loop() {
		var peers []*testPeer
		for range peerCount {
			peers = append(peers, startPeer(b, directory))
		}
		before := measureMemory()
		for index, peer := range peers {
			for _, other := range peers[:index] {
				peer.sendAndFlush(other.Address(), string(make([]byte, 1024)))
				other.receiveFrame(b)
			}
		}
		b.ReportMetric((measureMemory()-before)/(peerCount*(peerCount-1)), "B/end")
	}
}

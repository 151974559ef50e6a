package benchmark

import (
	"os"
	"runtime"
	"runtime/metrics"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func readMetric(name string) metrics.Value {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value
}

func readResidentBytes(b *testing.B) float64 {
	text, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		b.Skipf("the resident size is unavailable: %v", err)
	}
	pageCount, err := strconv.Atoi(strings.Fields(string(text))[1])
	require.NoError(b, err)
	return float64(pageCount * os.Getpagesize())
}

func measureLiveBytes() float64 {
	runtime.GC()
	return float64(readMetric("/gc/heap/live:bytes").Uint64())
}

// BenchmarkMemory measures what a held record adds to the memory of three nodes
// together. Every record is overwritten before a measurement, so that the
// resident size includes the garbage that GOGC allows. Run it with -benchtime 1x.
func BenchmarkMemory(b *testing.B) {
	const baseCount, addedCount, overwriteCount = 25000, 100000, 2
	node := testcluster.Start(b, testcluster.Options{}).Node(0)
	_, handles := loadRecords(b, node, 0, baseCount)
	overwriteRecords(b, handles, 2*overwriteCount)
	baseResident, baseLive := readResidentBytes(b), measureLiveBytes()

	_, addedHandles := loadRecords(b, node, baseCount, addedCount)
	handles = append(handles, addedHandles...)
	const collectorMetric = "/cpu/classes/gc/total:cpu-seconds"
	collectorStart := readMetric(collectorMetric).Float64()
	overwriteRecords(b, handles, overwriteCount)
	collectorSeconds := readMetric(collectorMetric).Float64() - collectorStart

	b.ReportMetric((readResidentBytes(b)-baseResident)/addedCount, "resident-B/record")
	b.ReportMetric((measureLiveBytes()-baseLive)/addedCount, "live-B/record")
	b.ReportMetric(collectorSeconds*1e6/float64(overwriteCount*len(handles)), "gc-µs/write")
	runtime.KeepAlive(handles)
}

package clients

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkSessionClients compares the fenced writes of each session client with those of its Redis library.
// Each iteration runs every mode once, so that a change of the machine's load affects them alike.
func BenchmarkSessionClients(b *testing.B) {
	for _, l := range languages {
		b.Run(l.name+"/increment", func(b *testing.B) { measureThroughput(b, l, 0) })
		b.Run(l.name+"/set-4KiB", func(b *testing.B) { measureThroughput(b, l, 4<<10) })
	}
}

func measureThroughput(b *testing.B, l language, valueBytes int) {
	const sessionCount, writeCount = 1000, 50_000
	directory, address := l.createProject(b, "testdata"), startProcessCluster(b).nodes[0].ClientAddress
	totalSeconds, totalCPUSeconds := map[string]float64{}, map[string]float64{}
	for b.Loop() {
		var rates []string
		for _, mode := range []string{"bare", "bare-with-id", "client"} {
			command := l.newCommand(b, directory, "throughput"+l.extension, mode, address, fmt.Sprint(sessionCount), fmt.Sprint(writeCount), fmt.Sprint(valueBytes))
			command.Stderr = os.Stderr
			output, err := command.Output()
			require.NoError(b, err)
			var seconds, cpuSeconds float64
			_, err = fmt.Sscan(string(output), &seconds, &cpuSeconds)
			require.NoError(b, err)
			totalSeconds[mode] += seconds
			totalCPUSeconds[mode] += cpuSeconds
			rates = append(rates, fmt.Sprintf("%s %.0f/s", mode, writeCount/seconds))
		}
		b.Log(rates)
	}
	for mode, seconds := range totalSeconds {
		b.ReportMetric(float64(b.N*writeCount)/seconds, mode+"-writes/s")
		b.ReportMetric(1e6*totalCPUSeconds[mode]/float64(b.N*writeCount), mode+"-cpu-us/write")
	}
}

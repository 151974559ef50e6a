package testcluster

import (
	"flag"
	"log"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"testing"
)

// raceProcessorsPerTest is the share of GOMAXPROCS of one parallel test under the race detector.
// With one each, the clusters of a package starve each other as soon as other packages run beside it.
const raceProcessorsPerTest = 3

// RunWithLimitedParallelism is m.Run with a lower default for -test.parallel under the race detector.
func RunWithLimitedParallelism(m *testing.M) {
	if info, hasInfo := debug.ReadBuildInfo(); hasInfo && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		if err := flag.Set("test.parallel", strconv.Itoa(max(1, runtime.GOMAXPROCS(0)/raceProcessorsPerTest))); err != nil {
			log.Fatal(err)
		}
	}
	m.Run()
}

package report

import (
	"fmt"
	"strings"
	"time"
)

// Balancer describes what the balancer of a workload with real_probe did.
type Balancer struct {
	// RedirectedConnections went to another node than they would have if every node had accepted.
	RedirectedConnections int64 `json:"redirected_connections"`
	// ClosedConnections were closed because their node had failed its probe. They exclude those that an event displaced.
	ClosedConnections int64 `json:"closed_connections"`
	// KeepingSeconds has, by node, the time in which it asked for no new devices, and DownSeconds that in which
	// it was marked down. Both exclude the time in which an event kept devices away.
	KeepingSeconds map[int]Figure `json:"keeping_s"`
	DownSeconds    map[int]Figure `json:"down_s"`
	// MaxScheduleDelaySeconds is the most by which a machine generated its steps late. That counts as latency.
	MaxScheduleDelaySeconds Figure `json:"max_schedule_delay_s"`
}

func (b *builder) buildBalancer() *Balancer {
	probes := b.schedule.Probes
	if probes == nil {
		return nil
	}
	return &Balancer{
		RedirectedConnections: probes.RedirectedCount, ClosedConnections: probes.ClosedCount,
		KeepingSeconds: mapPositiveSeconds(probes.KeepingTimes), DownSeconds: mapPositiveSeconds(probes.DownTimes),
		MaxScheduleDelaySeconds: Figure(b.totals.MaxScheduleDelay.Seconds()),
	}
}

func mapPositiveSeconds(timesByNode []time.Duration) map[int]Figure {
	seconds := map[int]Figure{}
	for node, elapsed := range timesByNode {
		if elapsed > 0 {
			seconds[node] = Figure(elapsed.Seconds())
		}
	}
	return seconds
}

func (b *Balancer) writeSummary(text *strings.Builder) {
	fmt.Fprintf(text, "\nBalancer: %d connections redirected and %d closed; %d nodes asked for no devices at times, and %d were marked down; the schedule was up to %.2f s late\n",
		b.RedirectedConnections, b.ClosedConnections, len(b.KeepingSeconds), len(b.DownSeconds), b.MaxScheduleDelaySeconds)
}

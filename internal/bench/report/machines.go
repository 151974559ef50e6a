package report

import (
	"github.com/roamkv/roamkv/internal/bench/measure"
)

// maxLowStealFraction is the share of its time that a machine may lose, and still count in Event.LowStealUnaffectedP99.
const maxLowStealFraction = 0.2

// buildMachineEffects divides the effects of event among machines.
func buildMachineEffects(event *measure.Event, machines []MachineSpeed) (effects []MachineEffect, lowStealP99 Figure) {
	var lowStealLatencies measure.Histogram
	for _, machine := range machines {
		effect := MachineEffect{Index: machine.Index}
		var latencies measure.Histogram
		for _, node := range machine.Nodes {
			if node < len(event.UnaffectedByNode) {
				latencies.Merge(&event.UnaffectedByNode[node])
			}
			if node < len(event.Resumptions) {
				effect.ResumedDevices += event.Resumptions[node].DeviceCount
				effect.ResumeSeconds = max(effect.ResumeSeconds, Figure(event.Resumptions[node].MaxTime.Seconds()))
			}
		}
		effect.UnaffectedP99 = getP99(&latencies)
		effects = append(effects, effect)
		if computeRatio(machine.StolenCores, machine.Cores) < maxLowStealFraction {
			lowStealLatencies.Merge(&latencies)
		}
	}
	return effects, getP99(&lowStealLatencies)
}

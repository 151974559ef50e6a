package admission

// This file widens the windows of takeovers while the devices of a failed node wait (B2). A short burst keeps the
// narrow windows, which protect the connected devices. In a long one, they would leave processors idle.

const (
	// Each tick with a backlog of loads adds the size of their window divided by wideningTickCount, and any other removes that.
	wideningTickCount = 8
	maxWidening       = 8
	// Waiting acquires count as a backlog of loads while loads hold their window's size divided by minLoadShareDivisor.
	minLoadShareDivisor = 4
)

// widenForLoads runs on each tick.
func (s *Scheduler) widenForLoads() {
	acquires, loads := &s.classes[Acquires], &s.classes[Loads]
	step := max(loads.limit/wideningTickCount, 1)
	if hasBacklog := len(acquires.groups)+len(loads.groups) > 0 && minLoadShareDivisor*loads.heldWeight >= loads.limit; !hasBacklog {
		step = -step
	}
	maxLimit := loads.limitGrowth(min(maxWidening, s.config.MaxGrowth), acquires.limitTarget(policies[Loads].getTarget()))
	limit := min(max(loads.widenedLimit, loads.limit)+step, maxLimit)
	if limit <= loads.limit {
		limit = 0
	}
	acquires.widenedLimit, loads.widenedLimit, s.classes[FirstWrites].widenedLimit = limit, limit, limit
}

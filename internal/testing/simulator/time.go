package simulator

import (
	"slices"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
)

const (
	// maxWallError limits the error of a wrong wall clock.
	maxWallError = 5 * time.Hour
	// maxSlewDivisor limits the slew to 5% of the elapsed time (T1).
	maxSlewDivisor = 20
)

// timeChecker compares cluster time with the true time. Their difference is the
// time error.
type timeChecker struct {
	// synchronized lists the incarnations that have had cluster time.
	synchronized []clustermap.Incarnation
	// lowestError and highestError span the time errors so far.
	lowestError, highestError time.Duration
	// highestTime is the latest cluster time that any node has had.
	highestTime time.Duration
	// allowedLead and allowedLag cover steps to wrong wall clocks (T6, T8).
	allowedLead, allowedLag time.Duration
	// startTime is the cluster time of the last start (T6), at the simulated time startedAt.
	startTime, startedAt time.Duration
	// slewLead is the highest lead over exact wall clocks that slewRules has accepted.
	slewLead time.Duration
	// maxLease is the longest lease that an operator has requested.
	maxLease time.Duration
}

// getDeadlineError bounds how early or late any deadline can have passed.
func (t *timeChecker) getDeadlineError() time.Duration {
	const roundingError = 2 * time.Millisecond
	return t.highestError - t.lowestError + roundingError
}

// getTimeError returns 0 and false while p is unsynchronized.
func (p *process) getTimeError() (timeError time.Duration, isKnown bool) {
	if now := p.core.Now(); now.IsSynchronized() {
		return now.Cluster - wallOrigin - p.cluster.now, true
	}
	return 0, false
}

// getTimeSetback returns how far cluster time is below its earlier maximum, as after a
// full restart with slow clocks (T6). Stored deadlines pass that much later.
func (c *cluster) getTimeSetback() (setback time.Duration) {
	for _, p := range c.listProcesses() {
		if now := p.core.Now(); now.IsSynchronized() {
			setback = max(setback, c.invariants.time.highestTime-now.Cluster)
		}
	}
	return setback
}

// checkTime asserts that no clock has moved cluster time by more than the slew (T1).
func (v *invariants) checkTime(p *process, self clustermap.Incarnation) {
	c, t := v.cluster, &v.time
	timeError, isKnown := p.getTimeError()
	if !isKnown {
		return
	}
	t.highestTime = max(t.highestTime, wallOrigin+c.now+timeError)
	if len(t.synchronized) == 0 {
		t.lowestError, t.highestError = timeError, timeError
	}
	if index, found := slices.BinarySearch(t.synchronized, self); !found {
		if !slices.ContainsFunc(t.synchronized, v.isRunningMember) {
			v.allowStepToWallClocks()
			v.allowUnmeasuredOutage(p)
			t.startTime, t.startedAt = wallOrigin+c.now+timeError, c.now
		}
		t.synchronized = slices.Insert(t.synchronized, index, self)
	}
	if timeError > t.lowestError && timeError < t.highestError {
		return
	}
	t.lowestError, t.highestError = min(t.lowestError, timeError), max(t.highestError, timeError)

	tolerance := c.settings.maxSkew + time.Duration(c.settings.maxDrift*float64(c.now)) + c.settings.leaseDuration
	if c.settings.hasWrongClocks {
		tolerance += c.now / maxSlewDivisor
	}
	// A grant, and a renewal from which a leader continues, can each be a scaled lease old.
	maxLag := tolerance + t.allowedLag + 4*max(c.settings.leaseDuration, t.maxLease)
	if !c.settings.hasWrongClocks && c.settings.maxSkew == 0 && c.settings.maxDrift == 0 {
		// The history allows for the error seen here, and only a slew explains a lead.
		tolerance = min(tolerance, max(time.Millisecond, t.slewLead))
	}
	if timeError > tolerance+t.allowedLead || timeError < -maxLag && timeError < -maxLag-c.sumSuspends() {
		c.fail("T1: the cluster time of %s differs from the true time by %v", p.node.name, timeError)
	}
}

func (v *invariants) isRunningMember(incarnation clustermap.Incarnation) bool {
	return v.newest.IsMember(incarnation) && !v.incarnations[incarnation].isDead
}

// allowStepToWallClocks accepts the lower median of any two clocks, as they are or were.
func (v *invariants) allowStepToWallClocks() {
	var leads []time.Duration
	for _, n := range v.cluster.listStableNodes() {
		leads = append(leads, n.clock.highestSkew+n.clock.slew.limit)
		v.time.allowedLag = max(v.time.allowedLag, n.clock.slew.limit-n.clock.lowestSkew)
	}
	if v.cluster.settings.initialNodeCount > 1 {
		slices.Sort(leads)
		leads = leads[:len(leads)-1]
	}
	v.time.allowedLead = slices.Max(leads)
}

// allowUnmeasuredOutage accepts a start at the committed time if the Raft voters have one host address and a wrong
// clock, and a reboot has reset the boot clock (T6). An outage of any length then gives the same inputs.
func (v *invariants) allowUnmeasuredOutage(p *process) {
	c, t, hosts := v.cluster, &v.time, map[string]bool{}
	for _, coordinator := range p.core.Status().Coordinators {
		if host, _, _ := strings.Cut(coordinator.Address, ":"); coordinator.IsRaftVoter {
			hosts[host] = true
		}
	}
	hasRebooted := slices.ContainsFunc(c.nodes, func(n *node) bool { return n.clock.bootedAt > t.startedAt })
	if len(hosts) == 1 && hasRebooted && c.settings.hasWrongClocks && t.startTime != 0 {
		t.allowedLag = max(t.allowedLag, wallOrigin+c.now-t.startTime) // Every start is committed.
	}
}

// sumSuspends bounds the time that cluster time can have missed (T4).
func (c *cluster) sumSuspends() (total time.Duration) {
	for _, n := range c.nodes {
		total += n.clock.suspendedTime
	}
	return total
}

// stepWallClocks steps the clock of target, and in some runs gives many nodes the
// same error of hours. Most errors outlast the fault phase and restarts.
func (j *injector) stepWallClocks(target *node) {
	if j.canSuspend {
		return
	}
	skew, shareRate := j.drawDuration(-j.settings.maxSkew, j.settings.maxSkew), 0.0
	if j.settings.hasWrongClocks {
		skew = drawOne(j.random, skew, j.drawDuration(-maxWallError, maxWallError), j.drawDuration(0, maxWallError))
		shareRate = drawOne(j.random, 0, 0, 0.5, 1)
	}
	for _, n := range j.nodes {
		if n == target || j.drawChance(shareRate) {
			j.tracef("the wall clock of %s has an error of %v", n.name, skew)
			if previous := n.clock.wallSkew; j.drawChance(0.2) {
				j.schedule(j.drawSkewedDuration(j.settings.leaseDuration/2), func() { n.clock.setSkew(previous) })
			}
			n.clock.setSkew(skew)
		}
	}
}

// slewClocks slews the clocks of target one way and those of other nodes the other way, and
// often cuts target off meanwhile. The rates are chrony's default, the sum of adjtimex's
// limits, and that with a PPS source.
func (j *injector) slewClocks(target *node) {
	if !j.settings.hasWrongClocks {
		return
	}
	rate, duration := drawOne(j.random, 1.0/12, 0.226, 0.601)*drawOne(j.random, -1.0, -1, 1), j.drawFaultDuration()
	for _, p := range j.listProcesses() {
		if p.node == target {
			p.node.clock.beginSlew(rate, duration)
		} else if j.drawChance(0.5) {
			p.node.clock.beginSlew(-rate, duration)
		}
	}
	drawOne(j.random, j.isolate, j.isolate, j.pause, func(*node) {})(target)
}

// stepClusterTime acts as an operator who knows that the wall clocks are right (T8).
func (j *injector) stepClusterTime(n *node) {
	if p := n.process; !j.settings.hasWrongClocks {
		p.runStep(func() { p.core.RequestTimeStep(p.core.GetTimeStatus().MedianOffset) })
	}
}

// hasTimeDaemons is false in the runs with the widest skew.
func (c *cluster) hasTimeDaemons() bool {
	return c.settings.maxSkew < time.Second && !c.lacksTimeDaemons
}

// isWallClockSynchronized acts as the kernel of n.
func (c *cluster) isWallClockSynchronized(n *node) bool {
	wallError := n.clock.Now().Wall - wallOrigin - c.now
	return c.hasTimeDaemons() && wallError.Abs() <= clustertime.MaxClockOffset/2
}

// acceptClocks acts as an operator who ends a wait for the wall clocks in every other second (T6, T8).
func (p *process) acceptClocks() {
	if !p.cluster.acceptsClocks || p.cluster.now/time.Second%2 == 0 || p.core.Now().IsSynchronized() {
		return
	}
	if wait := p.core.GetTimeStatus().Wait; wait.IsAcceptable() {
		p.cluster.counters["accepted clocks"]++
		p.core.RequestTimeStep(wait.GetStep())
	}
}

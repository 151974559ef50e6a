package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testHost is the boot clock of one or more nodes.
type testHost struct {
	bootID uint64
	// bootedAt is on the harness's clock. A pause of the host adds to it.
	bootedAt time.Duration
}

// startClusterOnHosts returns three coordinators, of which node i runs on host i modulo hostCount.
func startClusterOnHosts(t *testing.T, hostCount int) (*cluster, []*testHost) {
	return startCoordinatorsOnHosts(t, 3, hostCount, 0)
}

// startCoordinatorsOnHosts puts each node in its own zone. Their wall clocks and cluster time have wallError.
func startCoordinatorsOnHosts(t *testing.T, nodeCount, hostCount int, wallError time.Duration) (*cluster, []*testHost) {
	c, hosts := newCluster(t, 1, 3, nil), make([]*testHost, hostCount)
	for index := 3; index < nodeCount; index++ {
		c.addNode(fmt.Sprint("zone", index))
	}
	setWallErrors(c.nodes, wallError)
	for index := range hosts {
		hosts[index] = &testHost{bootID: uint64(index + 1), bootedAt: -time.Duration(index) * time.Hour}
	}
	for index, node := range c.nodes {
		host := hosts[index%hostCount]
		node.readBootClock = func() (uint64, time.Duration) { return host.bootID, c.now - host.bootedAt }
	}
	c.startAll()
	c.waitUntilPlacedAndStable()
	require.Len(t, c.listFollowers(), nodeCount-1)
	c.run(3 * time.Second)
	return c, hosts
}

func (c *cluster) rebootHost(host *testHost) { host.bootID, host.bootedAt = host.bootID+100, c.now }

func (c *cluster) requireTimeErrorAfterStart(expected time.Duration) {
	c.t.Helper()
	c.startAll()
	require.InDelta(c.t, expected, c.waitForFirstTime().getTimeError(), float64(MaxClockOffset))
}

// T6: all wall clocks jump during the outage, and at most one host reboots.
func TestBootClocksRefuteJumpDuringOutage(t *testing.T) {
	for _, outage := range []time.Duration{0, 10 * time.Minute} {
		for rebootedIndex := -1; rebootedIndex < 3; rebootedIndex++ {
			t.Run(fmt.Sprintf("outage %v, rebooted host %d", outage, rebootedIndex), func(t *testing.T) {
				c, hosts := startClusterOnHosts(t, 3)
				c.crashAllForOutage(outage)
				if rebootedIndex >= 0 {
					c.rebootHost(hosts[rebootedIndex])
				}
				setWallErrors(c.nodes, 2*time.Hour)
				c.requireTimeErrorAfterStart(0)
			})
		}
	}
}

// T6: the clocks were ahead before the outage.
func TestBootClocksShowWhetherLeadWasCorrected(t *testing.T) {
	for _, hostCount := range []int{1, 3} {
		for _, wallError := range []time.Duration{0, 30 * time.Second, time.Minute} {
			t.Run(fmt.Sprintf("%d hosts, wall error %v", hostCount, wallError), func(t *testing.T) {
				c, _ := startClusterOnHosts(t, hostCount)
				setWallErrors(c.nodes, time.Minute)
				c.run(3 * time.Second)
				c.crashAllForOutage(10 * time.Minute)
				setWallErrors(c.nodes, wallError)
				c.requireTimeErrorAfterStart(0)
			})
		}
	}
}

// T6: without boot clocks, the lowest wall clock would decide.
func TestBootClocksRefuteOneSlowClock(t *testing.T) {
	for index := range 3 {
		c, _ := startClusterOnHosts(t, 3)
		c.crashAllForOutage(10 * time.Minute)
		c.nodes[index].wallError = -time.Minute
		c.requireTimeErrorAfterStart(0)
	}
}

// T6: some boot clocks stand still for the whole outage, and the wall clocks are right.
func TestLongOutageEndsAtWallClocksDespitePausedHosts(t *testing.T) {
	const outage = 24 * time.Hour
	for name, test := range map[string]struct{ hostCount, pausedCount, rebootedCount int }{
		"no pause":                     {3, 0, 0},
		"the only host is paused":      {1, 1, 0},
		"all hosts but one are paused": {3, 2, 0},
		"all other hosts reboot":       {3, 1, 2},
		"all hosts reboot":             {3, 0, 3},
	} {
		for rotation := range test.hostCount {
			t.Run(name, func(t *testing.T) {
				c, hosts := startClusterOnHosts(t, test.hostCount)
				c.crashAllForOutage(outage)
				for index := range test.pausedCount + test.rebootedCount {
					if host := hosts[(index+rotation)%len(hosts)]; index < test.pausedCount {
						host.bootedAt += outage
					} else {
						c.rebootHost(host)
					}
				}
				c.requireTimeErrorAfterStart(0)
			})
		}
	}
}

// T6: the coordinator on the only host that was not paused starts last.
func TestStartAwaitsBootClockOfAbsentCoordinator(t *testing.T) {
	const outage = time.Hour
	c, hosts := startClusterOnHosts(t, 3)
	for index, zone := range []string{"zone3", "zone4"} {
		host := &testHost{bootID: uint64(10 + index)}
		c.addNode(zone).readBootClock = func() (uint64, time.Duration) { return host.bootID, c.now - host.bootedAt }
		hosts = append(hosts, host)
	}
	c.startAll()
	c.waitUntilPlacedAndStable()
	require.Len(t, c.listFollowers(), 4)
	c.run(3 * time.Second)
	c.crashAllForOutage(outage)
	for index, node := range c.nodes[1:] {
		hosts[index+1].bootedAt += outage
		node.start()
	}
	c.run(5 * time.Second)
	c.requireTimeErrorAfterStart(0)
}

// T6: this restart has the same disks and clocks as one after a jump, so deadlines pass late until a step.
func TestPauseOfAllHostsDuringOutageDelaysTime(t *testing.T) {
	const pause = time.Hour
	c, hosts := startClusterOnHosts(t, 3)
	c.crashAllForOutage(pause)
	for _, host := range hosts {
		host.bootedAt += pause
	}
	c.requireTimeErrorAfterStart(-pause)

	c.run(2 * DefaultConfig().ContactTimeout)
	leader := c.findLeader().layer
	leader.RequestTimeStep(leader.GetTimeStatus().MedianOffset)
	c.run(3 * time.Second)
	c.crashAllForOutage(2 * pause)
	c.requireTimeErrorAfterStart(0)
}

// T6: one boot clock is ahead, as on a clone of its virtual machine, and the wall clocks keep their lead.
func TestOneBootClockDoesNotCancelLead(t *testing.T) {
	for index := range 3 {
		c, hosts := startClusterOnHosts(t, 3)
		setWallErrors(c.nodes, time.Hour)
		c.run(3 * time.Second)
		c.crashAllForOutage(time.Minute)
		hosts[index].bootedAt -= 2 * time.Hour
		c.requireTimeErrorAfterStart(0)
	}
}

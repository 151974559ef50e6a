package roll

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// fakeCluster has two zones of two ready nodes.
type fakeCluster struct {
	mutex        sync.Mutex
	status       admin.Status
	unsafeReason string
	restarted    []string
}

func newReport(isReady bool, startedAt time.Time) *admin.MemberReport {
	return &admin.MemberReport{Report: monitor.Report{IsReady: isReady, StartedAt: startedAt}}
}

func newFakeCluster() *fakeCluster {
	c := &fakeCluster{status: admin.Status{State: admin.StateHealthy}}
	for _, name := range []string{"a1", "a2", "b1", "b2"} {
		c.status.Nodes = append(c.status.Nodes, admin.Member{Name: name, Zone: name[:1], Report: newReport(true, time.Unix(1, 0))})
	}
	return c
}

func (c *fakeCluster) GetOverview(context.Context) (admin.Overview, error) {
	status := c.status
	status.Nodes = slices.Clone(status.Nodes)
	return admin.Overview{Status: status}, nil
}

func (c *fakeCluster) CheckSafeToRestart(context.Context, []string) (admin.Safety, error) {
	return admin.Safety{IsSafe: c.unsafeReason == "", Reason: c.unsafeReason}, nil
}

func TestNextZoneWaitsForNewReadyProcessesAndSafety(t *testing.T) {
	for name, test := range map[string]struct {
		restartNode   func(*fakeCluster, *admin.Member)
		expectedError string
	}{
		"rejoin without restart": {func(_ *fakeCluster, m *admin.Member) { m.Incarnation++ }, "0 of 2 nodes are back, but not a1, a2"},
		"not ready":              {func(_ *fakeCluster, m *admin.Member) { m.Report = newReport(false, time.Now()) }, "0 of 2 nodes are back"},
		"no answer":              {func(_ *fakeCluster, m *admin.Member) { m.Report = nil }, "0 of 2 nodes are back"},
		"degraded": {
			func(c *fakeCluster, m *admin.Member) {
				m.Report, c.status.State = newReport(true, time.Now()), admin.StateDegraded
			},
			"the cluster is degraded",
		},
		"unsafe": {
			func(c *fakeCluster, m *admin.Member) {
				m.Report, c.unsafeReason = newReport(true, time.Now()), "no quorum"
			},
			"[2/2] b: timed out after 1m0s: no quorum\nto continue the roll, repeat it with --zone \"b\"",
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newFakeCluster()
			roll := Roll{Cluster: c, BatchTimeout: time.Minute, ShowProgress: func(string) {}, RestartNode: func(_ context.Context, member admin.Member) error {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.restarted = append(c.restarted, member.Name)
				test.restartNode(c, c.status.FindMember(member.Name))
				return nil
			}}
			batches, err := roll.PlanBatches(t.Context())
			require.NoError(t, err)

			require.ErrorContains(t, roll.RunBatches(t.Context(), batches), test.expectedError, name)
			require.ElementsMatch(t, []string{"a1", "a2"}, c.restarted, name)
		})
	}
}

func TestBatchesFollowZoneOrderAndSizeLimit(t *testing.T) {
	roll := Roll{Cluster: newFakeCluster(), Zones: []string{"b", "a"}, MaxNodeCount: 1}
	batches, err := roll.PlanBatches(t.Context())
	require.NoError(t, err)
	require.Equal(t, []Batch{{"b", []string{"b1"}}, {"b", []string{"b2"}}, {"a", []string{"a1"}}, {"a", []string{"a2"}}}, batches)
}

func TestRollCoversNodeThatWasAbsentAtItsStart(t *testing.T) {
	for _, doesReturn := range []bool{true, false} {
		c := newFakeCluster()
		allNodes := c.status.Nodes
		c.status.Nodes, c.status.Absent = allNodes[1:], []admin.Absence{{Departure: admin.Departure{Name: "a1", Zone: "a"}}}
		roll := Roll{Cluster: c, MaxNodeCount: 1, BatchTimeout: time.Minute, ShowProgress: func(string) {}, RestartNode: func(_ context.Context, member admin.Member) error {
			c.restarted = append(c.restarted, member.Name)
			c.status.FindMember(member.Name).Report = newReport(true, time.Now())
			if doesReturn && member.Name == "b2" {
				c.status.Nodes, c.status.Absent = allNodes, nil
			}
			return nil
		}}
		batches, err := roll.PlanBatches(t.Context())
		require.NoError(t, err)

		if err := roll.RunBatches(t.Context(), batches); doesReturn {
			require.NoError(t, err)
			require.Equal(t, []string{"a2", "b1", "b2", "a1"}, c.restarted)
		} else {
			require.ErrorContains(t, err, "not restarted: a1")
			require.ErrorContains(t, err, `repeat it with --zone "a"`)
		}
	}
}

func TestRollOmitsNodeThatIsRemovedMeanwhile(t *testing.T) {
	c := newFakeCluster()
	c.status.Absent = []admin.Absence{{Departure: admin.Departure{Name: "c1", Zone: "c"}}}
	roll := Roll{Cluster: c, BatchTimeout: time.Minute, ShowProgress: func(string) {}, RestartNode: func(_ context.Context, member admin.Member) error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.status.FindMember(member.Name).Report, c.status.Absent = newReport(true, time.Now()), nil
		return nil
	}}
	batches, err := roll.PlanBatches(t.Context())
	require.NoError(t, err)
	require.NoError(t, roll.RunBatches(t.Context(), batches))
	require.Equal(t, batches, roll.CompletedBatches)
}

func TestRollOmitsPlannedNodeOnlyIfItIsRemoved(t *testing.T) {
	crash, exit := admin.Departure{Name: "a2", Reason: "exited"}, admin.Departure{Name: "a2", Reason: "left"}
	for name, test := range map[string]struct {
		departures    []admin.Departure
		removed       []string
		doesReturn    bool
		expectedNames []string
		expectedError string
	}{
		"crashed and removed":     {departures: []admin.Departure{exit, crash}, removed: []string{"a2"}, expectedNames: []string{"a1", "b1", "b2"}},
		"drained permanently":     {departures: []admin.Departure{exit}, removed: []string{"a2"}, expectedNames: []string{"a1", "b1", "b2"}},
		"removed, and returns":    {removed: []string{"a2"}, doesReturn: true, expectedNames: []string{"a1", "b1", "b2", "a2"}},
		"stopped by SIGTERM":      {departures: []admin.Departure{crash, exit}, expectedNames: []string{"a1"}, expectedError: "a2 does not answer"},
		"departure not on record": {expectedNames: []string{"a1"}, expectedError: "a2 does not answer"},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newFakeCluster()
			stopped := c.status.Nodes[1]
			roll := Roll{Cluster: c, MaxNodeCount: 1, BatchTimeout: time.Minute, ShowProgress: func(string) {}, RestartNode: func(_ context.Context, member admin.Member) error {
				c.restarted = append(c.restarted, member.Name)
				c.status.FindMember(member.Name).Report = newReport(true, time.Now())
				if test.doesReturn && member.Name == "b1" {
					c.status.Nodes, c.status.Removed = slices.Insert(c.status.Nodes, 1, stopped), nil
				}
				return nil
			}}
			batches, err := roll.PlanBatches(t.Context())
			require.NoError(t, err)
			c.status.Nodes, c.status.Departures, c.status.Removed = slices.Delete(c.status.Nodes, 1, 2), test.departures, test.removed

			if err := roll.RunBatches(t.Context(), batches); test.expectedError == "" {
				require.NoError(t, err, name)
			} else {
				require.ErrorContains(t, err, test.expectedError, name)
			}
			require.Equal(t, test.expectedNames, c.restarted, name)
			require.Len(t, roll.CompletedBatches, len(test.expectedNames), name)
		})
	}
}

func TestContinuedRollFailsForStoppedNodeOfItsZones(t *testing.T) {
	for zone, isOmitted := range map[string]bool{"a": false, "b": true, "": true} {
		c := newFakeCluster()
		c.status.Stopped = []admin.Departure{{Name: "stopped", Zone: zone}}
		roll := Roll{Cluster: c, Zones: []string{"b"}, MaxNodeCount: 1, BatchTimeout: time.Minute, ShowProgress: func(string) {}, RestartNode: func(_ context.Context, member admin.Member) error {
			c.status.FindMember(member.Name).Report = newReport(true, time.Now())
			return nil
		}}
		batches, err := roll.PlanBatches(t.Context())
		require.NoError(t, err)

		if err := roll.RunBatches(t.Context(), batches); isOmitted {
			require.ErrorContains(t, err, "not restarted: stopped")
		} else {
			require.NoError(t, err)
		}
	}
}

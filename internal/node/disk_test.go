package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDiskMonitorReportsHungSyncUntilItReturns(t *testing.T) {
	monitor := diskMonitor{timeoutTicks: 3}
	monitor.beginSync()
	for range monitor.timeoutTicks {
		require.NoError(t, monitor.tick())
	}
	require.ErrorIs(t, monitor.tick(), errDiskHung)
	monitor.endSync()
	require.NoError(t, monitor.tick())
}

func TestDiskMonitorAcceptsContinuouslyBusyDisk(t *testing.T) {
	monitor := diskMonitor{timeoutTicks: 3}
	for range 10 {
		monitor.beginSync()
		require.NoError(t, monitor.tick())
		require.NoError(t, monitor.tick())
		monitor.endSync()
	}
}

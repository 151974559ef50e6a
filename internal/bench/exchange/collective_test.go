package exchange

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/support/freeport"
)

type machineList struct {
	Machines   []int
	mergeCount int
}

func (l *machineList) Merge(other *machineList) {
	l.Machines = append(l.Machines, other.Machines...)
	l.mergeCount++
}

func TestReduceMergesEachValueOnceWithinFanIn(t *testing.T) {
	const machineCount, absentMachine = 30, 2
	directory := t.TempDir()
	_, err := credentials.Create(directory)
	require.NoError(t, err)
	loaded, err := credentials.Load(directory)
	require.NoError(t, err)
	firstPort, err := freeport.Default.Reserve(machineCount)
	require.NoError(t, err)
	var addresses []string
	var machines []int
	for machine := range machineCount {
		addresses = append(addresses, fmt.Sprintf("%s:%d", freeport.Host, firstPort+machine))
		if machine != absentMachine {
			machines = append(machines, machine)
		}
	}

	var lists [machineCount]machineList
	group, ctx := errgroup.WithContext(t.Context())
	for _, machine := range machines {
		endpoint, err := Listen(addresses, machine, addresses[machine], loaded.NewTLSConfig())
		require.NoError(t, err)
		defer endpoint.Close()
		lists[machine].Machines = []int{machine}
		group.Go(func() error { return Reduce(ctx, endpoint, machines, "lists", &lists[machine]) })
	}

	require.NoError(t, group.Wait())
	require.ElementsMatch(t, machines, lists[Leader].Machines)
	for _, list := range lists {
		require.LessOrEqual(t, list.mergeCount, reduceFanIn)
	}
}

package runner

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/exchange"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/support/freeport"
)

// K1311: machine 1 finishes after the absence timeout, and machine 2 has stopped answering.
func TestLeaderAwaitsLateMachineThatAnswers(t *testing.T) {
	directory := t.TempDir()
	_, err := credentials.Create(directory)
	require.NoError(t, err)
	loaded, err := credentials.Load(directory)
	require.NoError(t, err)
	firstPort, err := freeport.Default.Reserve(3)
	require.NoError(t, err)
	var addresses []string
	for index := range 3 {
		addresses = append(addresses, fmt.Sprintf("%s:%d", freeport.Host, firstPort+index))
	}
	var machines []*exchange.Exchange
	for index, address := range addresses {
		machine, err := exchange.Listen(addresses, index, address, loaded.NewTLSConfig())
		require.NoError(t, err)
		t.Cleanup(func() { _ = machine.Close() })
		machines = append(machines, machine)
	}
	machines[1].PublishCurrentValue(failureItem, func() any { return nil })

	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	parts := exchange.Gather[int](ctx, machines[0], []int{1, 2}, "finished")
	require.Error(t, parts[0].Err)
	require.NoError(t, machines[1].PublishValue("finished", 7))

	awaitLateMachines(t.Context(), machines[0], "finished", parts, 5*time.Second)
	require.Equal(t, exchange.Contribution[int]{Machine: 1, Value: 7}, parts[0])
	require.Error(t, parts[1].Err)
}

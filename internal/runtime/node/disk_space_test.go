package node_test

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/runtime/storage"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

const smallDiskBytes = 32 << 20

// smallFileSystem reports the free space of a disk of smallDiskBytes that has only the measured directory.
type smallFileSystem struct{ storage.OSFileSystem }

func (smallFileSystem) MeasureFreeBytes(path string) (int64, error) {
	freeBytes := int64(smallDiskBytes)
	err := filepath.Walk(path, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			freeBytes -= info.Size()
		}
		return err
	})
	return max(freeBytes, 0), err
}

// K1549
func TestNodeRefusesGrowthAtReserveUntilKeysAreDeleted(t *testing.T) {
	const valueBytes = 256 << 10
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	cluster.Stop(0)
	n, err := node.StartOnFileSystem(node.Config(cluster.Config(0)), smallFileSystem{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.Close()) })
	waitUntil(t, n.IsReady)
	execute := func(index int, operation record.Operation) error {
		step := owner.Step{Operations: []record.Operation{operation}, Results: make([]record.Result, 1)}
		return n.Execute(t.Context(), &owner.Request{Key: fmt.Sprint(index), Payload: &owner.Execute{Step: step}, Timeout: testcluster.Timeout})
	}
	write, keyCount := record.Set(strings.Repeat("v", valueBytes), 0), 0
	for ; err == nil && keyCount < smallDiskBytes/valueBytes; keyCount++ {
		err = execute(keyCount, write)
	}
	require.ErrorIs(t, err, roamkv.ErrDiskFull)
	require.Greater(t, keyCount*valueBytes, smallDiskBytes/2)
	require.Contains(t, fmt.Sprint(n.Monitor().ListClusterProblems(n.Monitor().GetClusterView())), "its disk is full")

	for index := range keyCount / 2 {
		require.NoError(t, execute(index, record.Delete()))
	}

	waitUntil(t, func() bool { return !errors.Is(execute(keyCount, write), roamkv.ErrDiskFull) })
	require.NoError(t, execute(keyCount+1, write))
}

package monitor

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/storage"
)

// K1610
func TestRepairOfDamagedLogIsRestart(t *testing.T) {
	require.Contains(t, chooseDiskRepair(fmt.Errorf("replica log: %w", storage.ErrCorrupt)), "restart the node")
	require.Contains(t, chooseDiskRepair(syscall.ENOSPC), "free space")
}

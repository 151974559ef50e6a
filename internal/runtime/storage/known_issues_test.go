package storage

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestDamageBeforeCheckpointIsFoundSoonAfterStart(t *testing.T) {
	t.Parallel()
	m := newMixedLog(t, 0)
	m.replicas.checkpointed[len(m.replicas.checkpointed)/2].file.(*inode).data[100] ^= 1
	require.NoError(t, m.Close())
	require.NoError(t, m.open())

	var err error
	for count := len(m.replicas.checkpointed); count > 0 && err == nil; count-- {
		err = m.replicas.runMaintenance()
	}
	isFound := errors.Is(err, ErrCorrupt) || isQuarantined(t, m.fileSystem)
	knownissue.ExpectFailure(t, "K1610", func(t knownissue.T) { require.True(t, isFound) })
}

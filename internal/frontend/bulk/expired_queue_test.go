package bulk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
)

func TestEntryWithQueueExpires(t *testing.T) {
	operations := []record.Operation{record.Enqueue("entry"), record.SetExpiry(1000)}
	stored, _ := record.Apply("", operations, record.Context{Now: 1000}, make([]record.Result, len(operations)))
	entry := Entry{Record: stored}

	require.False(t, entry.isExpired(1999))
	require.True(t, entry.isExpired(2000))
}

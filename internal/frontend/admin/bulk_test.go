package admin_test

import (
	"encoding/binary"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestBatchWithRecordThatNoOperationProducesIsRefused(t *testing.T) {
	c := startServedCluster(t, testcluster.Options{Nodes: 1})
	encodeSequences := func(last uint64) string {
		return string(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, last-1), last))
	}
	operations := []record.Operation{record.SetFields("field-a", "1", "field-b", "2"), record.Enqueue("entry")}
	valid, _ := record.Apply("", operations, record.Context{MaxBytes: 1 << 20}, make([]record.Result, len(operations)))
	for expectedError, replacement := range map[string][2]string{
		"twice":   {"field-b", "field-a"},
		"exceeds": {encodeSequences(1), encodeSequences(math.MaxInt64 + 1)},
	} {
		var batch bulk.Batch
		batch.Add(bulk.Entry{Key: "key", Record: record.Record(strings.Replace(string(valid.WithPortableQueue()), replacement[0], replacement[1], 1))})
		_, err := c.getClient(0).WriteBatch(t.Context(), admin.Destination{}, &batch)
		requireCode(t, admin.CodeInvalid, err)
		require.ErrorContains(t, err, expectedError)
	}
}

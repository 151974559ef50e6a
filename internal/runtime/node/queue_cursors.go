package node

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

// CheckCursorWithoutToken returns an error if operation, whose request neither has nor acquires
// a token, has a sequence number that may belong to an earlier queue of its key (Q3).
// clusterMap is nil until the node has joined.
func CheckCursorWithoutToken(operation *record.Operation, clusterMap *clustermap.Map) error {
	switch {
	case !operation.HasPlainSequence():
		return nil
	case clusterMap == nil:
		return fmt.Errorf("%w: the node has not joined the cluster", clientapi.ErrUnavailable)
	case !record.HasQueueIDs(clusterMap.GetFormatVersion()):
		return nil
	}
	return record.ErrCursorRequired
}

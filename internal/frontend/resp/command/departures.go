package command

import (
	"context"
	"fmt"
	"math"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// A cursor of departures has 53 bits, which a client that parses it as a float64 keeps.
const (
	cursorEpochBits = 32
	maxCursorEpoch  = 1<<cursorEpochBits - 1
	maxCursorTag    = 1<<(53-cursorEpochBits) - 1
)

// getCursorTag returns the high bits of the cluster's cursors. They are 0 only for a
// cluster from before format 5, whose nodes may have issued bare epochs.
func getCursorTag(settings *clustermap.Settings) uint64 {
	if settings.CreationID == 0 {
		return 0
	}
	return (1 + settings.CreationID%maxCursorTag) << cursorEpochBits
}

// runWaitForDepartures runs: ROAM.DEPARTURES cursor timeout-ms
//
// The cursor is an epoch and the cluster's tag, so it is valid on every node of one cluster (N10).
func (c *client) runWaitForDepartures(arguments []string, _ requestOptions) error {
	cursor, timeout, err := parseCursorAndTimeout(arguments)
	if err != nil {
		return err
	}
	internal := c.service.node
	current := internal.Map()
	if current == nil {
		return fmt.Errorf("%w: the node has not joined the cluster yet", clientapi.ErrUnavailable)
	}
	tag, start := getCursorTag(&current.Settings), node.DepartureCursor{Epoch: uint64(cursor) & maxCursorEpoch}
	if cursor == 0 {
		start = internal.GetDepartureCursor()
	} else if uint64(cursor)-start.Epoch != tag || start.Epoch == 0 {
		start.Epoch = math.MaxInt64 // No member knows this epoch, so the page has a gap.
	}
	c.RunWaitingCommand(func(ctx context.Context) (func(*codec.Writer), error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		page, err := internal.WaitForDepartures(ctx, start)
		var rows [][]string
		if page.HasGap {
			// An error would leave a client that only retries at this cursor for ever.
			rows = append(rows, []string{"", "", "", "gap"})
		}
		for _, removed := range page.Expulsions {
			rows = append(rows, []string{removed.Name, removed.Zone, removed.Address, removed.Reason.String()})
		}
		return func(w *codec.Writer) {
			w.WriteArrayHeader(2)
			w.WriteInteger(int64(tag | page.Epoch))
			w.WriteArrayHeader(len(rows))
			for _, row := range rows {
				w.WriteBulkArray(row...)
			}
		}, err
	})
	return nil
}

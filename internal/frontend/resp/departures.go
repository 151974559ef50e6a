package resp

import (
	"cmp"
	"context"
)

// runWaitForDepartures runs: ROAM.DEPARTURES cursor timeout-ms
//
// The cursor is an epoch, so it is valid on every node.
func (c *connection) runWaitForDepartures(arguments []string, _ requestOptions) error {
	cursor, timeout, err := parseCursorAndTimeout(arguments)
	if err != nil {
		return err
	}
	internal := c.server.node
	epoch := cmp.Or(uint64(cursor), internal.GetEpoch())
	c.runInBackground(func() (func(*replyWriter), error) {
		ctx, cancel := context.WithTimeout(c.ctx, timeout)
		defer cancel()
		removals := internal.WaitForDepartures(ctx, epoch)
		if len(removals) > 0 {
			epoch = removals[len(removals)-1].Epoch
		}
		return func(w *replyWriter) {
			w.writeArrayHeader(2)
			w.writeInteger(int64(epoch))
			w.writeArrayHeader(len(removals))
			for _, removed := range removals {
				w.writeBulkArray(removed.Name, removed.Zone, removed.Address, removed.Reason.String())
			}
		}, nil
	})
	return nil
}

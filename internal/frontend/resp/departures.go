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
	c.runWaitingCommand(func() (func(*replyWriter), error) {
		ctx, cancel := context.WithTimeout(c.ctx, timeout)
		defer cancel()
		page, err := internal.WaitForDepartures(ctx, epoch)
		var rows [][]string
		if page.HasGap {
			// An error would leave a client that only retries at this cursor for ever.
			rows = append(rows, []string{"", "", "", "gap"})
		}
		for _, removed := range page.Expulsions {
			rows = append(rows, []string{removed.Name, removed.Zone, removed.Address, removed.Reason.String()})
		}
		return func(w *replyWriter) {
			w.writeArrayHeader(2)
			w.writeInteger(int64(page.Epoch))
			w.writeArrayHeader(len(rows))
			for _, row := range rows {
				w.writeBulkArray(row...)
			}
		}, err
	})
	return nil
}

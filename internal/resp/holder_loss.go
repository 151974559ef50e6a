package resp

import (
	"context"
	"strings"
)

// runWaitForEvents runs: ROAM.EVENTS timeout-ms
func (c *connection) runWaitForEvents(arguments []string, _ requestOptions) error {
	timeout, err := parseWaitTimeout(arguments[0])
	if err != nil {
		return err
	}
	c.runInBackground(func() (func(*replyWriter), error) {
		ctx, cancel := context.WithTimeout(c.ctx, timeout)
		defer cancel()
		losses, err := c.server.node.ReceiveHolderLosses(ctx)
		if ctx.Err() != nil {
			err = nil
		}
		return func(w *replyWriter) {
			w.writeArrayHeader(len(losses))
			for _, loss := range losses {
				w.writeBulkArray(loss.Key, formatToken(loss.Token))
			}
		}, err
	})
	return nil
}

// runAcknowledge runs: ROAM.ACK key token
func (c *connection) runAcknowledge(arguments []string, _ requestOptions) error {
	token, err := parsePositiveInteger("token", arguments[1])
	if err != nil {
		return err
	}
	pending := c.newCall(func(c *connection, _ *call) { c.output.writeOK() })
	pending.request.AcknowledgedToken, pending.size = token, len(arguments[0])
	c.submitOperations(pending, strings.Clone(arguments[0]), requestOptions{})
	return nil
}

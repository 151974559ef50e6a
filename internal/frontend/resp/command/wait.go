package command

import (
	"context"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
)

// This file has what the commands that wait for notices, events or departures share.

// maxWaitTimeout bounds one such command, whose client may have gone without a close.
const maxWaitTimeout = time.Minute

// waitInBackground runs wait, whose context ends after timeout or once the node is isolated.
// An isolated node fails instead of sending a reply without elements (N9).
func (c *client) waitInBackground(timeout time.Duration, wait func(context.Context) (writeReply func(*codec.Writer), elementCount int, err error)) {
	c.RunWaitingCommand(func(ctx context.Context) (func(*codec.Writer), error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		go func() {
			if c.service.node.WaitForIsolation(ctx, true) && c.service.node.CheckIsolation() != nil {
				cancel()
			}
		}()
		writeReply, elementCount, err := wait(ctx)
		if err == nil && elementCount == 0 {
			err = c.service.node.CheckIsolation()
		}
		return writeReply, err
	})
}

func parseCursorAndTimeout(arguments []string) (cursor int64, timeout time.Duration, err error) {
	if cursor, err = parseInteger(arguments[0]); err != nil || cursor < 0 {
		return 0, 0, codec.NewError("ERR cursor '%s' is not 0 or the result of an earlier call", truncateArgument(arguments[0]))
	}
	timeout, err = parseWaitTimeout(arguments[1])
	return cursor, timeout, err
}

func parseWaitTimeout(argument string) (time.Duration, error) {
	milliseconds, err := parseInteger(argument)
	if err != nil || milliseconds < 0 {
		return 0, codec.NewError("ERR timeout '%s' is not a non-negative number of milliseconds", truncateArgument(argument))
	}
	if milliseconds == 0 || milliseconds > maxWaitTimeout.Milliseconds() {
		return maxWaitTimeout, nil
	}
	return time.Duration(milliseconds) * time.Millisecond, nil
}

package command

import (
	"context"
	"strings"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// runWaitForEvents runs: ROAM.EVENTS timeout-ms [COUNT count]
func (c *client) runWaitForEvents(arguments []string, _ requestOptions) error {
	timeout, err := parseWaitTimeout(arguments[0])
	if err != nil {
		return err
	}
	maxCount, err := parseEventCount(arguments[1:])
	if err != nil {
		return err
	}
	if scope := c.GetUser().GetScope(); c.eventSubscriber == nil || c.eventSubscriber.Scope != scope {
		c.eventSubscriber = &node.EventSubscriber{Scope: scope}
	}
	subscriber := c.eventSubscriber
	c.waitInBackground(timeout, func(ctx context.Context) (func(*codec.Writer), int, error) {
		events, err := c.service.node.ReceiveEvents(ctx, subscriber, maxCount)
		if ctx.Err() != nil {
			err = nil
		}
		return func(w *codec.Writer) {
			w.WriteArrayHeader(len(events))
			for _, event := range events {
				w.WriteBulkArray(event.Key, formatToken(event.ID.Token), event.ID.Kind.String(), event.Data)
			}
		}, len(events), err
	})
	return nil
}

func parseEventCount(options []string) (int, error) {
	if len(options) == 0 {
		return node.MaxEventsPerReceive, nil
	}
	if len(options) != 2 || !strings.EqualFold(options[0], "COUNT") {
		return 0, errSyntax
	}
	count, err := parsePositiveInteger("count", options[1])
	return int(min(count, node.MaxEventsPerReceive)), err
}

// runAcknowledge runs: ROAM.ACK key token kind
func (c *client) runAcknowledge(arguments []string, _ requestOptions) error {
	token, err := parsePositiveInteger("token", arguments[1])
	if err != nil {
		return err
	}
	kind, err := parseEventKind(arguments[2])
	if err != nil {
		return err
	}
	if err := c.service.node.StartAcknowledgement(strings.Clone(arguments[0]), clientapi.EventID{Kind: kind, Token: token}); err != nil {
		return err
	}
	c.GetWriter().WriteOK()
	return nil
}

func parseEventKind(argument string) (clientapi.EventKind, error) {
	for _, kind := range [...]clientapi.EventKind{clientapi.HolderLost, clientapi.RecordExpired} {
		if strings.EqualFold(argument, kind.String()) {
			return kind, nil
		}
	}
	return 0, codec.NewError("ERR event kind '%s' is neither 'lost' nor 'expired'", truncateArgument(argument))
}

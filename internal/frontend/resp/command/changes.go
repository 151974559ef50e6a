package command

import (
	"cmp"
	"context"
	"errors"
	"math"
	"strings"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// runReadChanges runs: ROAM.CHANGES cursor timeout-ms [PREFIX prefix] [COUNT count] [PART index count]
func (c *client) runReadChanges(arguments []string, _ requestOptions) (err error) {
	query := node.ChangeQuery{Request: node.ChangeRequest{Cursor: strings.Clone(arguments[0]), Scope: c.GetUser().GetScope()}}
	if query.Cursor == "" {
		return errInvalidCursor // An unset variable must not skip changes.
	}
	if query.Wait, err = parseWaitTimeout(arguments[1]); err != nil {
		return err
	}
	if err := parseChangeOptions(arguments[2:], &query.Request); err != nil {
		return err
	}
	requestsDone := c.FollowRequests() // The page then has the connection's earlier writes.
	c.RunWaitingCommand(func(ctx context.Context) (func(*codec.Writer), error) {
		<-requestsDone
		var memory conn.PageMemory
		query.Reserve = func() (release func(), err error) {
			if memory, err = c.ReservePage(ctx); err != nil {
				return nil, err
			}
			return memory.Release, nil
		}
		page, err := c.service.node.ReadChanges(ctx, query)
		memory.FinishRead(measureChanges(page.Changes))
		switch {
		case errors.Is(err, node.ErrChangeGap):
			err = codec.NewError("GAP %v", err)
		case errors.Is(err, node.ErrInvalidChangeRequest):
			err = codec.NewError("ERR %v", err)
		case ctx.Err() != nil && !node.IsNowCursor(page.Next):
			err = nil // The connection ends its waits as if at their timeouts.
		}
		return func(w *codec.Writer) {
			defer memory.Release()
			w.WriteArrayHeader(2)
			w.WriteBulk(page.Next)
			w.WriteArrayHeader(len(page.Changes))
			for index := range page.Changes {
				writeChange(w, &page.Changes[index])
			}
		}, err
	})
	return nil
}

func measureChanges(changes []node.Change) (byteCount int) {
	const fixedBytes = 96
	for index := range changes {
		byteCount += fixedBytes + len(changes[index].Key) + len(changes[index].Record)
	}
	return byteCount
}

func parseChangeOptions(arguments []string, request *node.ChangeRequest) (err error) {
	for rest := arguments; len(rest) > 0 && err == nil; rest = rest[1:] {
		switch option := strings.ToUpper(rest[0]); {
		case option == "PREFIX" && len(rest) > 1:
			request.Prefix, rest = strings.Clone(rest[1]), rest[1:]
		case option == "COUNT" && len(rest) > 1:
			var count uint64
			count, err = parsePositiveInteger("count", rest[1])
			request.Count, rest = int(min(count, node.MaxChangeCount)), rest[1:]
		case option == "PART" && len(rest) > 2:
			part, partErr := parseInteger(rest[1])
			partCount, countErr := parsePositiveInteger("count of parts", rest[2])
			request.Part, request.PartCount = int(min(max(part, -1), math.MaxInt32)), int(min(partCount, math.MaxInt32))
			err, rest = cmp.Or(partErr, countErr), rest[2:]
		default:
			err = errSyntax
		}
	}
	return err
}

// writeChange writes: key, type, contents, version, time, token, holder, expiry, queue entries.
func writeChange(w *codec.Writer, change *node.Change) {
	stored := change.Record
	w.WriteArrayHeader(9)
	w.WriteBulk(change.Key)
	w.WriteBulk(stored.Type().String())
	if stored.Type() == record.TypeHash {
		w.WriteArrayHeader(2 * stored.FieldCount())
		for name, value := range stored.Fields() {
			w.WriteBulkPair(name, value)
		}
	} else {
		w.WriteOptionalBulk(stored.Value(), stored.Exists())
	}
	w.WriteBulk(change.Version.FormatHex())
	w.WriteInteger(change.Time)
	w.WriteOptionalBulk(formatToken(change.Token), change.Token != 0)
	w.WriteOptionalBulk(change.Holder, change.IsHeld)
	if stored.Exists() {
		w.WriteInteger(stored.ExpiresAt())
	} else {
		w.WriteInteger(0)
	}
	w.WriteArrayHeader(stored.Queue().Len())
	for _, entry := range stored.Queue().All() {
		w.WriteBulk(entry)
	}
}

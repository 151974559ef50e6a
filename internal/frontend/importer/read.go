package importer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/redis/rueidis"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

const (
	// No cluster accepts a larger key or record, so neither is transferred.
	maxKeyBytes    = 64 << 10
	maxRecordBytes = clustermap.RecordBytesLimit

	// The replies of PTTL and HPTTL that are not a time to live.
	noExpiry = -1
	noKey    = -2

	reasonTypeChanged = "type changed during the import"
)

// item is a key on its way through the stages of importKeys.
type item struct {
	key    string
	isHash bool
	// replyBytes estimates the reply that has the contents.
	replyBytes int64
	record     record.Record

	isGone     bool
	skipReason string
}

func (it *item) isPending() bool { return !it.isGone && it.skipReason == "" }

// A stage returns its commands for one item and the handler of their replies, or nil for both.
type stage func(ctx context.Context, it *item) ([]rueidis.Completed, replyHandler)

type replyHandler func(replies []rueidis.RedisResult) error

// runStages makes one round trip for each stage.
func (i *importer) runStages(ctx context.Context, items []*item, stages ...stage) error {
	for _, next := range stages {
		if err := i.runStage(ctx, items, next); err != nil {
			return fmt.Errorf("read from the source: %w", err)
		}
	}
	return nil
}

// readChunk reads the records of items once the budget has space for their
// replyBytes.
func (i *importer) readChunk(ctx context.Context, items []*item, replyBytes int64) error {
	return i.runWithinBudget(ctx, replyBytes, func() error {
		// A time to live counts from before the request, so that it never grows.
		clock, err := i.target.ReadClock(ctx)
		if err != nil {
			return err
		}
		return i.runStages(ctx, items, func(_ context.Context, it *item) ([]rueidis.Completed, replyHandler) {
			return i.readContents(it, clock.Now().UnixMilli())
		}, i.readFieldExpiry)
	})
}

func (i *importer) runStage(ctx context.Context, items []*item, buildCommands stage) error {
	var pipeline []rueidis.Completed
	handlers, offsets := make([]replyHandler, len(items)), make([]int, len(items))
	for index, it := range items {
		if it.isPending() {
			commands, handler := buildCommands(ctx, it)
			handlers[index], offsets[index] = handler, len(pipeline)
			pipeline = append(pipeline, commands...)
		}
	}
	replies := i.client.DoMulti(ctx, pipeline...)
	// An error reply belongs to one command, and its handler returns it.
	for _, reply := range replies {
		if err := reply.NonRedisError(); err != nil {
			return err
		}
	}
	for index, handleReplies := range handlers {
		if handleReplies == nil {
			continue
		}
		switch err := handleReplies(replies[offsets[index]:]); {
		case rueidis.IsRedisNil(err):
			items[index].isGone = true
		case hasErrorPrefix(err, "WRONGTYPE"):
			items[index].skipReason = reasonTypeChanged
		case err != nil:
			return err
		}
	}
	return nil
}

func (i *importer) readType(_ context.Context, it *item) ([]rueidis.Completed, replyHandler) {
	return []rueidis.Completed{i.client.buildKeyCommand("TYPE", it.key)}, func(replies []rueidis.RedisResult) error {
		typeName, err := replies[0].ToString()
		switch typeName {
		case "none":
			it.isGone = true
		case "string", "hash":
			it.isHash = typeName == "hash"
		default:
			it.skipReason = "type " + typeName
		}
		return err
	}
}

func (i *importer) readContents(it *item, now int64) ([]rueidis.Completed, replyHandler) {
	commandName := "GET"
	if it.isHash {
		commandName = "HGETALL"
	}
	commands := []rueidis.Completed{i.client.buildKeyCommand(commandName, it.key), i.client.buildKeyCommand("PTTL", it.key)}
	return commands, func(replies []rueidis.RedisResult) error {
		write, err := decodeContents(replies[0], it.isHash)
		if err != nil {
			return err
		}
		timeToLive, err := replies[1].ToInt64()
		if err != nil {
			return err
		}
		return it.buildRecord(write, now, timeToLive)
	}
}

// decodeContents returns the operation that writes the reply of GET or HGETALL.
func decodeContents(reply rueidis.RedisResult, isHash bool) (record.Operation, error) {
	if !isHash {
		value, err := reply.ToString()
		return record.Set(value, 0), err
	}
	pairs, err := reply.AsStrSlice()
	if err == nil && len(pairs) == 0 {
		err = rueidis.Nil
	}
	return record.SetFields(pairs...), err
}

func (it *item) buildRecord(write record.Operation, now, timeToLive int64) error {
	if it.isGone = timeToLive == noKey || timeToLive == 0; it.isGone {
		return nil
	}
	operations := []record.Operation{write}
	if timeToLive != noExpiry {
		operations = append(operations, record.SetExpiry(min(timeToLive, math.MaxInt64-now)))
	}
	results := make([]record.Result, len(operations))
	it.record, _ = record.Apply("", operations, record.Context{Now: now, MaxBytes: maxRecordBytes}, results)
	if results[0].Failure == record.FailureTooLarge {
		it.skipReason = ReasonTooLarge
		return nil
	}
	return errors.Join(results[0].Err(), results[len(results)-1].Err())
}

// readFieldExpiry skips a hash whose fields expire by themselves. roamkv has no
// such expiry, and would keep those fields for ever.
func (i *importer) readFieldExpiry(_ context.Context, it *item) ([]rueidis.Completed, replyHandler) {
	if !it.isHash {
		return nil, nil
	}
	var names []string
	for name := range it.record.Fields() {
		names = append(names, name)
	}
	command := i.client.buildKeyCommand("HPTTL", it.key, append([]string{"FIELDS", strconv.Itoa(len(names))}, names...)...)
	return []rueidis.Completed{command}, func(replies []rueidis.RedisResult) error {
		timesToLive, err := replies[0].AsIntSlice()
		if hasErrorPrefix(err, "unknown command") {
			return nil // This server has no field expiry, but another of the source may.
		}
		// A field that is missing has expired since HGETALL.
		switch {
		case err != nil:
		case !slices.ContainsFunc(timesToLive, func(timeToLive int64) bool { return timeToLive != noKey }):
			it.isGone = true
		case slices.ContainsFunc(timesToLive, func(timeToLive int64) bool { return timeToLive != noExpiry }):
			it.skipReason = ReasonFieldExpiry
		}
		return err
	}
}

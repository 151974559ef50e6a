package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/redis/go-redis/v9"

	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/record"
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

// A stage queues its commands for one item, and returns the function that
// handles their replies, or nil if it queued none.
type stage func(ctx context.Context, pipeline redis.Pipeliner, it *item) (handleReplies func() error)

// runStages makes one round trip for each stage.
func (i *importer) runStages(ctx context.Context, items []*item, stages ...stage) error {
	for _, next := range stages {
		if err := i.runStage(ctx, items, next); err != nil {
			return fmt.Errorf("read from the source: %w", err)
		}
	}
	return nil
}

// readChunk reads the records of items once the budget has room for their
// replyBytes. A record that exceeds the budget is read alone.
func (i *importer) readChunk(ctx context.Context, items []*item, replyBytes int64) error {
	replyBytes = min(replyBytes, i.budgetBytes)
	if err := i.budget.Acquire(ctx, replyBytes); err != nil {
		return err
	}
	defer i.budget.Release(replyBytes)
	// A time to live counts from before the request, so that it never grows.
	clock, err := i.target.ReadClock(ctx)
	if err != nil {
		return err
	}
	return i.runStages(ctx, items, func(ctx context.Context, pipeline redis.Pipeliner, it *item) func() error {
		return readContents(ctx, pipeline, it, clock.Now().UnixMilli())
	}, i.readFieldExpiry)
}

func (i *importer) runStage(ctx context.Context, items []*item, queueCommands stage) error {
	pipeline := i.client.Pipeline()
	handlers := make([]func() error, len(items))
	for index, it := range items {
		if it.isPending() {
			handlers[index] = queueCommands(ctx, pipeline, it)
		}
	}
	// An error reply belongs to one command, and its handler returns it.
	if _, err := pipeline.Exec(ctx); err != nil && !errors.As(err, new(redis.Error)) {
		return err
	}
	for index, handleReplies := range handlers {
		if handleReplies == nil {
			continue
		}
		switch err := handleReplies(); {
		case errors.Is(err, redis.Nil):
			items[index].isGone = true
		case redis.HasErrorPrefix(err, "WRONGTYPE"):
			items[index].skipReason = reasonTypeChanged
		case err != nil:
			return err
		}
	}
	return nil
}

func readType(ctx context.Context, pipeline redis.Pipeliner, it *item) func() error {
	command := pipeline.Type(ctx, it.key)
	return func() error {
		switch typeName := command.Val(); typeName {
		case "none":
			it.isGone = true
		case "string", "hash":
			it.isHash = typeName == "hash"
		default:
			it.skipReason = "type " + typeName
		}
		return command.Err()
	}
}

func readContents(ctx context.Context, pipeline redis.Pipeliner, it *item, now int64) func() error {
	commandName := "GET"
	if it.isHash {
		commandName = "HGETALL"
	}
	// Do keeps the order of the fields, and times to live beyond a time.Duration.
	contents, expiry := pipeline.Do(ctx, commandName, it.key), pipeline.Do(ctx, "PTTL", it.key)
	return func() error {
		write, err := decodeContents(contents, it.isHash)
		if err != nil {
			return err
		}
		timeToLive, err := expiry.Int64()
		if err != nil {
			return err
		}
		return it.buildRecord(write, now, timeToLive)
	}
}

// decodeContents returns the operation that writes the reply of GET or HGETALL.
func decodeContents(reply *redis.Cmd, isHash bool) (record.Operation, error) {
	if !isHash {
		value, err := reply.Text()
		return record.Set(value, 0), err
	}
	pairs, err := reply.StringSlice()
	if err == nil && len(pairs) == 0 {
		err = redis.Nil
	}
	return record.SetFields(pairs...), err
}

func (it *item) buildRecord(write record.Operation, now, timeToLive int64) error {
	if it.isGone = timeToLive == noKey || timeToLive == 0; it.isGone {
		return nil
	}
	operations := []record.Operation{write}
	if timeToLive != noExpiry {
		operations = append(operations, record.SetExpiry(timeToLive))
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
func (i *importer) readFieldExpiry(ctx context.Context, pipeline redis.Pipeliner, it *item) func() error {
	if !it.isHash || i.lacksFieldExpiry.Load() {
		return nil
	}
	var names []string
	for name := range it.record.Fields() {
		names = append(names, name)
	}
	command := pipeline.HPTTL(ctx, it.key, names...)
	return func() error {
		if redis.HasErrorPrefix(command.Err(), "unknown command") {
			i.lacksFieldExpiry.Store(true)
			return nil
		}
		if slices.ContainsFunc(command.Val(), func(timeToLive int64) bool { return timeToLive >= 0 }) {
			it.skipReason = ReasonFieldExpiry
		}
		return command.Err()
	}
}

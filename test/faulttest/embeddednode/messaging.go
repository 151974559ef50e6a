package main

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"os"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// This file has the remote procedures for queues and events.

// Enqueue appends entry and counts it in one commit, with its value as the request id.
func (s *Service) Enqueue(entry call.QueueEntry, reply *call.MessagingReply) error {
	changes := []roamkv.Change{roamkv.Enqueue(entry.Value), roamkv.Increment(call.CountFieldName, 1)}
	results, err := s.node.Apply(context.Background(), entry.Key, changes, call.BuildRequestIDOption(entry.Value))
	if err == nil {
		entry.Sequence = int64(results[0].Sequence)
		reply.Entries, reply.Value = []call.QueueEntry{entry}, results[1].Sum
	}
	return setOutcome(reply, err)
}

// ReadQueue returns the entries after position.
func (s *Service) ReadQueue(position call.QueueEntry, reply *call.MessagingReply) error {
	entries, err := s.listEntries(position.Key)
	for cursor, value := range entries {
		if sequence := int64(cursor.Sequence()); sequence > position.Sequence {
			reply.Entries = append(reply.Entries, call.QueueEntry{Key: position.Key, Value: value, Sequence: sequence})
		}
	}
	return setOutcome(reply, err)
}

// TrimQueue removes the entries up to position.
func (s *Service) TrimQueue(position call.QueueEntry, reply *call.MessagingReply) error {
	entries, err := s.listEntries(position.Key)
	for cursor := range entries {
		if int64(cursor.Sequence()) == position.Sequence {
			_, err = s.node.TrimQueueThrough(context.Background(), position.Key, cursor)
		}
	}
	return setOutcome(reply, err)
}

// listEntries returns no entries if it fails.
func (s *Service) listEntries(key string) (iter.Seq2[roamkv.QueueCursor, string], error) {
	record, getErr := s.node.Get(context.Background(), key)
	entries, _, readErr := record.ReadQueue(roamkv.QueueCursor{})
	return entries, errors.Join(getErr, readErr)
}

// AcquireWithWill returns a token that Execute accepts.
func (s *Service) AcquireWithWill(will call.Will, reply *call.MessagingReply) error {
	handle, err := s.node.Acquire(context.Background(), will.Key, roamkv.WithHolderLossEvent(will.Data), roamkv.WithGracePeriod(will.GracePeriod))
	if err == nil {
		reply.Token = handle.Token()
		s.addHandle(will.Key, handle)
	}
	return setOutcome(reply, err)
}

// Abandon publishes will at once.
func (s *Service) Abandon(will call.Will, reply *call.MessagingReply) error {
	if handle := s.findHandle(call.Request{Key: will.Key, Token: will.Token}); handle != nil {
		return setOutcome(reply, handle.Abandon(context.Background()))
	}
	return setOutcome(reply, roamkv.ErrFenced)
}

// LogEvents appends each event to the file at path before it acknowledges it, until the node closes.
func (s *Service) LogEvents(path string, _ *call.MessagingReply) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	return s.node.HandleEvents(context.Background(), func(_ context.Context, event roamkv.Event) error {
		return json.NewEncoder(file).Encode(call.Will{Key: event.Key, Data: event.Data, Token: event.Token})
	})
}

// setOutcome returns the result for net/rpc, which drops the reply of a procedure that fails.
func setOutcome(reply *call.MessagingReply, err error) error {
	if reply.Outcome = call.Succeeded; err != nil {
		reply.Outcome, reply.Error = classifyError(err), err.Error()
	}
	return nil
}

package main

import (
	"context"
	"encoding/json"
	"os"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// This file has the remote procedures for queues and events. The test of the upgrade
// also adds it to the previous release's program, so it may use only that release's API.

// Enqueue appends entry and counts it in one commit, with its value as the request id.
func (s *Service) Enqueue(entry call.QueueEntry, reply *call.MessagingReply) error {
	changes := []roamkv.Change{roamkv.Enqueue(entry.Value), roamkv.Increment(call.CountFieldName, 1)}
	results, err := s.node.Apply(context.Background(), entry.Key, changes, roamkv.WithRequestID(entry.Value))
	if err == nil {
		entry.Sequence = int64(results[0].Sequence)
		reply.Entries, reply.Value = []call.QueueEntry{entry}, results[1].Sum
	}
	return setOutcome(reply, err)
}

// ReadQueue returns the entries after cursor.
func (s *Service) ReadQueue(cursor call.QueueEntry, reply *call.MessagingReply) error {
	record, err := s.node.Get(context.Background(), cursor.Key)
	for sequence, value := range record.QueueAfter(uint64(cursor.Sequence)) {
		reply.Entries = append(reply.Entries, call.QueueEntry{Key: cursor.Key, Value: value, Sequence: int64(sequence)})
	}
	return setOutcome(reply, err)
}

// TrimQueue removes the entries up to cursor.
func (s *Service) TrimQueue(cursor call.QueueEntry, reply *call.MessagingReply) error {
	// By key, only a draft accepts a sequence number in every release.
	err := s.node.Update(context.Background(), cursor.Key, func(draft *roamkv.Draft) error {
		draft.Apply(roamkv.TrimQueue(uint64(cursor.Sequence)))
		return nil
	})
	return setOutcome(reply, err)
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

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"sync"
	"time"

	"github.com/roamkv/roamkv"
	internalnode "github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// pruneInterval is the number of acquires after which ended handles are forgotten.
const pruneInterval = 1024

type handleID struct {
	key   string
	token uint64
}

// Service runs calls through the public Go interface.
type Service struct {
	node *roamkv.Node

	mutex        sync.Mutex
	handles      map[handleID]*roamkv.Handle
	acquireCount int
}

// Execute is the remote procedure. It reports every failure in reply.
func (s *Service) Execute(request call.Request, reply *call.Reply) error { //nolint:unparam // net/rpc requires the result
	ctx := context.Background()
	var err error
	switch handle := s.findHandle(request); {
	case request.Action.IsAcquire():
		if handle, err = acquireHandle(ctx, s.node, request, reply); err == nil {
			reply.Token = handle.Token()
			s.addHandle(request.Key, handle)
		}
	case request.Token == 0:
		err = executeByKey(ctx, s.node, request, reply)
	case handle == nil:
		err = roamkv.ErrFenced
	default:
		if err = executeByHandle(ctx, handle, request, reply); errors.Is(err, roamkv.ErrFenced) && !isLost(handle) {
			err = errors.New("the handle is fenced, but its Lost channel is open")
		}
	}
	reply.Outcome = call.Succeeded
	if err != nil && !errors.Is(err, roamkv.ErrLocked) {
		*reply = call.Reply{Outcome: classifyError(err), Error: err.Error()}
	}
	return nil
}

// SetSyncDelay is the remote procedure that slows the node's disk.
func (s *Service) SetSyncDelay(delay time.Duration, _ *struct{}) error { //nolint:unparam // net/rpc requires the result
	internalnode.From(s.node).SetSyncHook(func() error {
		time.Sleep(delay)
		return nil
	})
	return nil
}

// SetWallClockOffset is the remote procedure that steps the node's wall clock.
func (s *Service) SetWallClockOffset(offset time.Duration, _ *struct{}) error { //nolint:unparam // net/rpc requires the result
	internalnode.From(s.node).SetWallClockOffset(offset)
	return nil
}

func classifyError(err error) call.Outcome {
	switch {
	case errors.Is(err, roamkv.ErrOutcomeUnknown):
		return call.Unknown
	case errors.Is(err, roamkv.ErrUnavailable):
		return call.Unavailable
	case errors.Is(err, roamkv.ErrFenced), errors.Is(err, roamkv.ErrStaleGeneration):
		return call.Fenced
	case errors.Is(err, roamkv.ErrDrained): // This attempt was not applied, but an earlier one with its request id may have been.
		return call.Unavailable
	}
	return call.Invalid
}

func (s *Service) findHandle(request call.Request) *roamkv.Handle {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.handles[handleID{request.Key, request.Token}]
}

func (s *Service) addHandle(key string, handle *roamkv.Handle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.acquireCount++; s.acquireCount%pruneInterval == 0 {
		maps.DeleteFunc(s.handles, func(_ handleID, old *roamkv.Handle) bool { return isLost(old) })
	}
	s.handles[handleID{key, handle.Token()}] = handle
}

func acquireHandle(ctx context.Context, node *roamkv.Node, request call.Request, reply *call.Reply) (*roamkv.Handle, error) {
	options := []roamkv.AcquireOption{roamkv.WithGeneration(request.Generation)}
	if request.IfToken != 0 {
		options = append(options, roamkv.IfToken(request.IfToken))
	}
	if request.Action == call.Acquire {
		return node.Acquire(ctx, request.Key, options...)
	}
	changes := []roamkv.Change{roamkv.SetField(call.FieldName, formatValue(request.Value)), roamkv.Increment(call.FieldName, 1)}
	handle, previous, err := node.AcquireAndApply(ctx, request.Key, changes, options...)
	*reply, err = parseRecord(previous, err)
	return handle, err
}

func isLost(handle *roamkv.Handle) bool {
	select {
	case <-handle.Lost():
		return true
	default:
		return false
	}
}

func executeByKey(ctx context.Context, node *roamkv.Node, request call.Request, reply *call.Reply) (err error) {
	key, id, value := request.Key, call.BuildRequestIDOption(request.RequestID), formatValue(request.Value)
	switch request.Action {
	case call.Get:
		*reply, err = parseRecord(node.Get(ctx, key))
	case call.Set:
		if request.PaddingID != 0 {
			return node.SetFields(ctx, key, buildPaddedFields(request), id)
		}
		err = node.SetField(ctx, key, call.FieldName, value, id)
	case call.Increment:
		reply.Value, err = node.Increment(ctx, key, call.FieldName, 1, id)
	case call.Update:
		err = node.Update(ctx, key, newIncrementClosure(reply), id)
	case call.CompareAndSwap:
		reply.IsApplied, err = node.CompareAndSwapField(ctx, key, call.FieldName, formatValue(request.Expected), value, id)
	case call.Delete:
		reply.IsApplied, err = node.Delete(ctx, key, id)
	case call.Expire:
		reply.IsApplied, err = node.Expire(ctx, key, request.TimeToLive, id)
	case call.Lock:
		var lock roamkv.Lock
		lock, err = node.Lock(ctx, key, call.LockName, value, request.TimeToLive, id)
		reply.IsApplied, reply.LockToken = err == nil, lock.Token
	case call.Unlock:
		reply.IsApplied, err = node.Unlock(ctx, key, call.LockName, request.LockToken, id)
	default:
		err = fmt.Errorf("action %q requires a token", request.Action)
	}
	return err
}

func executeByHandle(ctx context.Context, handle *roamkv.Handle, request call.Request, reply *call.Reply) (err error) {
	value := formatValue(request.Value)
	switch request.Action {
	case call.Get:
		*reply, err = parseRecord(handle.Get(ctx))
	case call.Set:
		if request.PaddingID != 0 {
			return handle.SetFields(ctx, buildPaddedFields(request))
		}
		err = handle.SetField(ctx, call.FieldName, value)
	case call.Increment:
		reply.Value, err = handle.Increment(ctx, call.FieldName, 1)
	case call.Update:
		err = handle.Update(ctx, newIncrementClosure(reply))
	case call.CompareAndSwap:
		reply.IsApplied, err = handle.CompareAndSwapField(ctx, call.FieldName, formatValue(request.Expected), value)
	case call.Delete:
		reply.IsApplied, err = handle.Delete(ctx)
	case call.Expire:
		reply.IsApplied, err = handle.Expire(ctx, request.TimeToLive)
	case call.Lock:
		var lock roamkv.Lock
		lock, err = handle.Lock(ctx, call.LockName, value, request.TimeToLive)
		reply.IsApplied, reply.LockToken = err == nil, lock.Token
	case call.Unlock:
		reply.IsApplied, err = handle.Unlock(ctx, call.LockName, request.LockToken)
	case call.Release:
		err = handle.Release(ctx)
	default:
		err = fmt.Errorf("action %q takes no token", request.Action)
	}
	return err
}

func newIncrementClosure(reply *call.Reply) func(*roamkv.Draft) error {
	return func(draft *roamkv.Draft) error {
		reply.Value = draft.Increment(call.FieldName, 1)
		return nil
	}
}

func formatValue(value int64) string { return strconv.FormatInt(value, 10) }

func buildPaddedFields(request call.Request) map[string]string {
	return map[string]string{call.FieldName: formatValue(request.Value), call.PaddingFieldName: call.BuildPadding(request.PaddingID)}
}

func parseRecord(record roamkv.Record, err error) (call.Reply, error) {
	if err != nil {
		return call.Reply{}, err
	}
	value, _ := record.Field(call.FieldName)
	padding, _ := record.Field(call.PaddingFieldName)
	return call.ParseFields(value, padding)
}

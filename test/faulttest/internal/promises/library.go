package promises

import (
	"context"
	"errors"
	"fmt"
	"net/rpc"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv"
	faultcall "github.com/roamkv/roamkv/test/faulttest/internal/call"
)

const (
	lockName    = "lock"
	pollTimeout = 200 * time.Millisecond
	// libraryName is the name of Library in net/rpc.
	libraryName = "Library"
)

// Library runs requests through the Go interface, in the process of the node.
type Library struct {
	node *roamkv.Node
	// handles maps a handleID to its *roamkv.Handle. Ended handles stay, for repeats under their token.
	handles sync.Map

	subscribeOnce   sync.Once
	isIsolated      atomic.Bool
	events, notices chan Notice
	// acknowledged is closed by the next poll, which shows that the last one's reply has arrived.
	acknowledged atomic.Pointer[chan struct{}]
}

type handleID struct {
	key   string
	token uint64
}

// RegisterLibrary offers the calls of node through net/rpc.
func RegisterLibrary(node *roamkv.Node) error {
	const maxBufferedNoticeCount = 1 << 12
	return rpc.RegisterName(libraryName, &Library{node: node, events: make(chan Notice), notices: make(chan Notice, maxBufferedNoticeCount)})
}

// Execute is the remote procedure. It runs requests concurrently.
func (l *Library) Execute(requests []Request, replies *[]Reply) error {
	*replies = make([]Reply, len(requests))
	var calls sync.WaitGroup
	for index, request := range requests {
		calls.Go(func() {
			ctx, cancel := newContext(request)
			defer cancel()
			reply, startedAt := &(*replies)[index], time.Now()
			if err := l.executeRequest(ctx, request, reply); err != nil {
				*reply = Reply{Outcome: classifyLibraryError(err), Error: err.Error()}
			} else {
				reply.Outcome = succeeded
			}
			reply.Elapsed = time.Since(startedAt)
		})
	}
	calls.Wait()
	return nil
}

func newContext(request Request) (context.Context, context.CancelFunc) {
	if request.Timeout == 0 {
		return context.WithCancel(context.Background())
	}
	return context.WithTimeout(context.Background(), request.Timeout)
}

func classifyLibraryError(err error) Outcome {
	for _, class := range []struct {
		err     error
		outcome Outcome
	}{
		{roamkv.ErrRequestIDExpired, idExpired}, {roamkv.ErrOutcomeUnknown, unknown}, {roamkv.ErrUnavailable, unavailable},
		{roamkv.ErrFenced, fenced}, {roamkv.ErrStaleGeneration, fenced}, {roamkv.ErrRequestIDReused, idReused}, {roamkv.ErrQueueReset, queueReset},
		{roamkv.ErrDrained, unavailable}, // Without ErrFenced, an earlier attempt with the request id may have been applied.
	} {
		if errors.Is(err, class.err) {
			return class.outcome
		}
	}
	return unexpected
}

func (l *Library) executeRequest(ctx context.Context, request Request, reply *Reply) (err error) {
	var handle *roamkv.Handle
	if found, isFound := l.handles.Load(handleID{request.Key, request.Token}); isFound {
		handle = found.(*roamkv.Handle)
	} else if request.Token != 0 {
		return fmt.Errorf("this process has no handle with token %d", request.Token)
	}
	switch request.Action {
	case acquire:
		reply.Number, err = l.acquireHandle(ctx, request)
	case release:
		reply.MayBeReplaced, err = true, handle.Release(ctx)
	case abandon:
		err = handle.Abandon(ctx)
	case detach:
		handle.Detach()
	case enqueue:
		reply.Number, err = l.enqueueValue(ctx, handle, request)
	case read:
		err = l.readQueue(ctx, handle, request, reply)
	case scan:
		reply.Records, err = scanRecords(ctx, l.node, request.Key)
	case pollEvents, pollNotices:
		reply.Notices, err = l.receiveNotices(request.Action)
	default:
		err = l.applyChange(ctx, handle, request, reply)
	}
	return err
}

func (l *Library) acquireHandle(ctx context.Context, request Request) (token uint64, err error) {
	options := []roamkv.AcquireOption{roamkv.WithGeneration(request.Generation)}
	if request.IfToken != 0 {
		options = append(options, roamkv.IfToken(request.IfToken))
	}
	if request.AttemptID != 0 {
		options = append(options, roamkv.WithAttempt(fmt.Sprint(request.AttemptID), uint64(request.ID)))
	}
	if request.Duration != 0 {
		options = append(options, roamkv.WithGracePeriod(request.Duration), roamkv.WithHolderLossEvent(fmt.Sprint(request.ID)),
			roamkv.OnChange(func(h *roamkv.Handle) { l.notices <- Notice{Key: h.Key(), Token: h.Token(), Kind: changeKind} }),
			roamkv.OnLost(func(h *roamkv.Handle) {
				l.notices <- Notice{Key: h.Key(), Token: h.Token(), Kind: h.LossReason().String()}
			}))
	}
	var handle *roamkv.Handle
	if request.Value == 0 {
		handle, err = l.node.Acquire(ctx, request.Key, options...)
	} else {
		handle, _, err = l.node.AcquireAndApply(ctx, request.Key, []roamkv.Change{roamkv.Enqueue(fmt.Sprint(request.Value))}, options...)
	}
	if err != nil {
		return 0, err
	}
	l.handles.Store(handleID{request.Key, handle.Token()}, handle)
	return handle.Token(), nil
}

// enqueueValue avoids Apply where it can, so that ROAM.ENQUEUE can repeat its request id.
func (l *Library) enqueueValue(ctx context.Context, handle *roamkv.Handle, request Request) (sequence uint64, err error) {
	switch value, id := fmt.Sprint(request.Value), faultcall.BuildRequestIDOption(request.RequestID); {
	case request.MaxEntries != 0:
		change := roamkv.EnqueueWithLimit(value, roamkv.QueueLimit{MaxEntries: request.MaxEntries, DropOldest: true})
		results, err := l.node.Apply(ctx, request.Key, []roamkv.Change{change}, id)
		if err != nil {
			return 0, err
		}
		return results[0].Sequence, nil
	case handle == nil:
		return l.node.Enqueue(ctx, request.Key, value, id)
	default:
		return handle.Enqueue(ctx, value, id)
	}
}

func (l *Library) applyChange(ctx context.Context, handle *roamkv.Handle, request Request, reply *Reply) error {
	var change roamkv.Change
	switch request.Action {
	case trim:
		cursor, err := parseCursor(request.Cursor)
		if err != nil {
			return err
		}
		removedCount, err := l.node.TrimQueueThrough(ctx, request.Key, cursor, faultcall.BuildRequestIDOption(request.RequestID))
		reply.Number = uint64(removedCount)
		return err
	case remove:
		change = roamkv.Delete()
	case expire:
		change = roamkv.Expire(request.Duration)
	case setIdle:
		change = roamkv.ExpireWhenIdle(request.Duration)
	case lock:
		change = roamkv.TakeLock(lockName, fmt.Sprint(request.ID), request.Duration)
	case unlock:
		change = roamkv.Unlock(lockName, request.Cursor)
	}
	var results []roamkv.Result
	var err error
	if changes, id := []roamkv.Change{change}, faultcall.BuildRequestIDOption(request.RequestID); handle == nil {
		results, err = l.node.Apply(ctx, request.Key, changes, id)
	} else {
		results, err = handle.Apply(ctx, changes, id)
	}
	if err == nil {
		reply.NextCursor = results[0].Lock.Token
	} else if errors.Is(err, roamkv.ErrLocked) {
		return nil
	}
	return err
}

func (l *Library) readQueue(ctx context.Context, handle *roamkv.Handle, request Request, reply *Reply) error {
	cursor, err := parseCursor(request.Cursor)
	if err != nil {
		return err
	}
	var record roamkv.Record
	if handle == nil {
		record, err = l.node.Get(ctx, request.Key)
	} else {
		record, err = handle.Get(ctx)
	}
	if err != nil {
		return err
	}
	entries, missedCount, err := record.ReadQueue(cursor)
	reply.Number = missedCount
	for cursor, value := range entries {
		reply.Entries, reply.NextCursor = append(reply.Entries, Entry{cursor.Sequence(), parseNumber(value)}), cursor.String()
	}
	return err
}

func scanRecords(ctx context.Context, node *roamkv.Node, prefix string) (records []Record, err error) {
	for found, err := range node.ScanPrefix(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		record := Record{Key: found.Key}
		entries, _, err := found.Record.ReadQueue(roamkv.QueueCursor{})
		if err != nil {
			return nil, err
		}
		for cursor, value := range entries {
			record.Entries = append(record.Entries, Entry{cursor.Sequence(), parseNumber(value)})
		}
		records = append(records, record)
	}
	return records, nil
}

// receiveNotices returns events or notices. Each action has one caller.
func (l *Library) receiveNotices(action Action) (notices []Notice, err error) {
	l.subscribeOnce.Do(l.subscribeToNode)
	source := l.notices
	if action == pollEvents {
		source = l.events
		next := make(chan struct{})
		if previous := l.acknowledged.Swap(&next); previous != nil {
			close(*previous)
		}
	}
	for timeout := time.After(pollTimeout); ; {
		select {
		case notice := <-source:
			if notices = append(notices, notice); len(notices) == 1 {
				timeout = time.After(pollTimeout / 20)
			}
		case <-timeout:
			if notices == nil && l.isIsolated.Load() {
				return nil, roamkv.ErrUnavailable
			}
			return notices, nil
		}
	}
}

func (l *Library) subscribeToNode() {
	go func() {
		for isIsolated := range l.node.IsolationChanges(context.Background()) {
			l.isIsolated.Store(isIsolated)
		}
	}()
	go func() {
		// It fails only when the node closes.
		_ = l.node.HandleEvents(context.Background(), func(ctx context.Context, event roamkv.Event) error {
			select {
			case l.events <- Notice{Key: event.Key, Kind: event.Kind.String(), Token: event.Token, AcquireID: parseNumber(event.Data)}:
			case <-ctx.Done():
			}
			select {
			case <-*l.acknowledged.Load():
			case <-ctx.Done():
			}
			return ctx.Err()
		})
	}()
}

func parseCursor(text string) (cursor roamkv.QueueCursor, err error) {
	if text != "" {
		err = cursor.UnmarshalText([]byte(text))
	}
	return cursor, err
}

// parseNumber returns 0 for an invalid text. No value, token or id is 0, so the checks reject it.
func parseNumber(text string) int64 {
	number, _ := strconv.ParseInt(text, 10, 64)
	return number
}

// libraryClient reaches the Library of another process.
type libraryClient struct{ *rpc.Client }

func (c libraryClient) execute(requests []Request) (replies []Reply) {
	if err := c.Call(libraryName+".Execute", requests, &replies); err != nil {
		return repeatReply(Reply{Outcome: noReply, Error: err.Error()}, len(requests))
	}
	return replies
}

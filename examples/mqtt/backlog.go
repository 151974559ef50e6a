package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/roamkv/roamkv"
)

// A session's backlog is its pages, followed by its queue. A page is a record with the messages
// of a queue that was full. Its key is also a field of the session, with a range of sequence numbers.
const (
	pagePrefix = "page:"
	// nextPageField has the key of a page that is being written. It is also the name of that writer's lock.
	nextPageField = "next-page"
	// ownerField and messagesField belong to a page.
	ownerField, messagesField = "session", "messages"

	// maxQueuedMessages is low because each write copies the record.
	maxQueuedMessages = 1000
	maxPageCount      = 64
	pageLockTTL       = 5 * time.Second
	pageLockInterval  = 20 * time.Millisecond
)

var errBacklogFull = errors.New("the backlog is full")

type page struct {
	key string
	// firstSequence belongs to the first unacknowledged message.
	firstSequence, lastSequence uint64
}

func (p page) formatRange() string { return fmt.Sprint(p.firstSequence, p.lastSequence) }

func listPages(sessionRecord roamkv.Record) (pages []page) {
	for field, value := range sessionRecord.Fields() {
		if strings.HasPrefix(field, pagePrefix) {
			listed := page{key: field}
			if _, err := fmt.Sscan(value, &listed.firstSequence, &listed.lastSequence); err == nil {
				pages = append(pages, listed)
			}
		}
	}
	slices.SortFunc(pages, func(a, b page) int { return cmp.Compare(a.firstSequence, b.firstSequence) })
	return pages
}

func readPage(ctx context.Context, node *roamkv.Node, key string) (messages []string, err error) {
	record, err := getRecord(ctx, node, key)
	if err != nil {
		return nil, err
	}
	encoded, found := record.Field(messagesField)
	if !found { // An error would block the rest of the backlog for ever.
		slog.Error("skipping a page of messages that has been deleted", "key", key)
		return nil, nil
	}
	if err := gob.NewDecoder(strings.NewReader(encoded)).Decode(&messages); err != nil {
		return nil, fmt.Errorf("decode %s: %w", key, err)
	}
	return messages, nil
}

// backlogWriter adds one message to the backlog of one subscriber.
type backlogWriter struct {
	node                          *roamkv.Node
	sessionKey, topicKey, message string
	pageLimit                     int
}

// applyIfSubscribed fails with ErrMismatch if the session has unsubscribed or expired.
func (w backlogWriter) applyIfSubscribed(ctx context.Context, changes ...roamkv.Change) ([]roamkv.Result, error) {
	changes = append([]roamkv.Change{roamkv.CompareAndSwapField(w.topicKey, "", "")}, changes...)
	return retryCall(ctx, func() ([]roamkv.Result, error) { return w.node.Apply(ctx, w.sessionKey, changes) })
}

func (w backlogWriter) tryEnqueue(ctx context.Context) (isFull bool, err error) {
	_, err = w.applyIfSubscribed(ctx, roamkv.EnqueueWithLimit(w.message, roamkv.QueueLimit{MaxEntries: maxQueuedMessages}))
	return errors.Is(err, roamkv.ErrQueueFull) || errors.Is(err, roamkv.ErrTooLarge), err
}

// enqueueMessage fails with ErrMismatch if the session has unsubscribed or expired, and with
// errBacklogFull if it cannot hold the message.
func (w backlogWriter) enqueueMessage(ctx context.Context) error {
	for {
		if isFull, err := w.tryEnqueue(ctx); !isFull {
			return err
		}
		switch isEnqueued, err := w.enqueueUnderLock(ctx); {
		case errors.Is(err, roamkv.ErrLocked):
			time.Sleep(pageLockInterval)
		case errors.Is(err, errBacklogFull), errors.Is(err, roamkv.ErrTooLarge):
			return fmt.Errorf("%w: %s", errBacklogFull, w.sessionKey)
		case isEnqueued || err != nil:
			return err
		}
	}
}

// enqueueUnderLock enqueues the message if another publisher has just emptied the queue, and otherwise empties it.
func (w backlogWriter) enqueueUnderLock(ctx context.Context) (isEnqueued bool, err error) {
	pageKey := pagePrefix + rand.Text()
	results, err := w.applyIfSubscribed(ctx, roamkv.SetField(nextPageField, pageKey), roamkv.TakeLock(nextPageField, pageKey, pageLockTTL))
	if err != nil {
		return false, err
	}
	defer w.node.Unlock(context.WithoutCancel(ctx), w.sessionKey, nextPageField, results[len(results)-1].Lock.Token) //nolint:errcheck // The lock expires.
	record, err := getRecord(ctx, w.node, w.sessionKey)
	if err != nil {
		return false, err
	}
	isFull, err := w.tryEnqueue(ctx)
	switch {
	case !isFull:
		return err == nil, err
	case len(listPages(record)) >= w.pageLimit:
		return false, errBacklogFull
	case record.QueueLength() > 0:
		return false, w.moveQueueToPage(ctx, record, pageKey)
	}
	// Either other messages have come since the read, or the subscriptions leave no space for this one.
	current, err := getRecord(ctx, w.node, w.sessionKey)
	if err == nil && current.LastSequence() == record.LastSequence() {
		err = errBacklogFull
	}
	return false, err
}

// moveQueueToPage has no effect on the session unless its nextPageField is still pageKey, which
// a clean start, an expiry and the next holder of the lock all prevent.
func (w backlogWriter) moveQueueToPage(ctx context.Context, record roamkv.Record, pageKey string) error {
	var messages []string
	var lastCursor roamkv.QueueCursor
	entries, _, err := record.ReadQueue(lastCursor)
	if err != nil {
		return err
	}
	for cursor, message := range entries {
		messages, lastCursor = append(messages, message), cursor
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(messages); err != nil {
		return err
	}
	fields := map[string]string{ownerField: w.sessionKey, messagesField: encoded.String()}
	if _, err := retryCall(ctx, func() (any, error) { return nil, w.node.SetFields(ctx, pageKey, fields) }); err != nil {
		return err
	}
	written := page{pageKey, record.LastSequence() - uint64(len(messages)) + 1, record.LastSequence()}
	_, err = w.applyIfSubscribed(ctx, roamkv.CompareAndSwapField(nextPageField, pageKey, ""),
		roamkv.TrimQueueThrough(lastCursor), roamkv.SetField(pageKey, written.formatRange()))
	if errors.Is(err, roamkv.ErrMismatch) { // The next enqueue shows whether the subscription has ended.
		return nil
	}
	return err
}

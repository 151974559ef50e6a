package main

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
)

const (
	sweepInterval = 5 * time.Minute
	// sweeperKey has the lock that selects one broker for each sweepInterval.
	sweeperKey = "sweeper"
)

// runSweeper removes the pages and subscribers that sessions have left behind, until ctx ends.
func runSweeper(ctx context.Context, node *roamkv.Node) {
	for {
		select {
		case <-time.After(sweepInterval):
		case <-ctx.Done():
			return
		}
		if _, err := node.Lock(ctx, sweeperKey, sweeperKey, rand.Text(), sweepInterval); err != nil {
			continue
		}
		if err := errors.Join(sweepPages(ctx, node), sweepTopics(ctx, node)); err != nil && ctx.Err() == nil {
			slog.Warn("a sweep has failed", "error", err)
		}
	}
}

// sweepPages relies on a session naming a page from before its creation, and never again once it has stopped.
func sweepPages(ctx context.Context, node *roamkv.Node) error {
	for entry, err := range node.ScanPrefix(ctx, pagePrefix) {
		if err != nil {
			return err
		}
		sessionKey, isPage := entry.Record.Field(ownerField)
		if !isPage {
			continue
		}
		owner, err := getRecord(ctx, node, sessionKey)
		if err != nil {
			return err
		}
		nextPageKey, _ := owner.Field(nextPageField)
		if _, isListed := owner.Field(entry.Key); !isListed && nextPageKey != entry.Key {
			if _, err := node.Delete(ctx, entry.Key); err != nil {
				return err
			}
		}
	}
	return nil
}

func sweepTopics(ctx context.Context, node *roamkv.Node) error {
	for entry, err := range node.ScanPrefix(ctx, topicPrefix) {
		if err != nil {
			return err
		}
		if _, err := pruneTopic(ctx, node, entry.Key, math.MaxInt64); err != nil {
			return err
		}
	}
	return nil
}

// pruneTopic removes the subscribers whose subscriptions have ended, until it has found sufficientCount.
func pruneTopic(ctx context.Context, node *roamkv.Node, topicKey string, sufficientCount int64) (endedCount int64, err error) {
	subscribers, err := getRecord(ctx, node, topicKey)
	var count atomic.Int64
	var checks errgroup.Group
	checks.SetLimit(maxInFlight)
	for sessionKey, subscriptionID := range subscribers.Fields() {
		if count.Load() >= sufficientCount {
			break
		}
		checks.Go(func() error {
			record, err := getRecord(ctx, node, sessionKey)
			if _, isSubscribed := record.Field(topicKey); isSubscribed || err != nil {
				return err
			}
			count.Add(1)
			return removeSubscriber(ctx, node, topicKey, sessionKey, subscriptionID)
		})
	}
	err = errors.Join(err, checks.Wait())
	return count.Load(), err
}

// removeSubscriber does nothing if the session has subscribed again since subscriptionID was read.
func removeSubscriber(ctx context.Context, node *roamkv.Node, topicKey, sessionKey, subscriptionID string) error {
	_, err := node.Apply(ctx, topicKey, []roamkv.Change{roamkv.CompareAndSwapField(sessionKey, subscriptionID, ""), roamkv.DeleteField(sessionKey)})
	if errors.Is(err, roamkv.ErrMismatch) {
		return nil
	}
	return err
}

package faulttest

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
)

// This file has the load and the comparison for whatever copies a cluster through its change feed.

const (
	// No record of a churn expires between maxChurnTTL after its last write and churnLongTTL.
	maxChurnTTL, churnLongTTL = time.Second, 24 * time.Hour
	churnHotKeyCount          = 20
)

// churn writes, deletes and expires records. Most get only one or two writes, so no later change hides a missed one.
type churn struct {
	cluster      *cluster
	successCount atomic.Int64
	stop         func()

	mutex sync.Mutex
	// coldKeys have had one write.
	coldKeys []string
}

// startChurn writes through the nodes that speak the Redis protocol, until stop.
func (c *cluster) startChurn() *churn {
	const writerCount = 6
	k := &churn{cluster: c}
	k.stop = c.repeatSteps(slices.Repeat([]func(*redis.Client){k.writeRecord}, writerCount)...)
	c.t.Cleanup(k.stop)
	return k
}

// waitForWrites waits until some hundred further commands have succeeded.
func (k *churn) waitForWrites() {
	const writeCount = 200
	target := k.successCount.Load() + writeCount
	k.cluster.waitUntil("the churn makes progress", func() bool { return k.successCount.Load() >= target })
}

func (k *churn) drawKey() string {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	switch choice := rand.IntN(4); {
	case choice == 0:
		return fmt.Sprint("churn-hot-", rand.IntN(churnHotKeyCount))
	case choice == 1 && len(k.coldKeys) > 0:
		index := rand.IntN(len(k.coldKeys))
		key := k.coldKeys[index]
		k.coldKeys = slices.Delete(k.coldKeys, index, index+1)
		return key
	}
	k.coldKeys = append(k.coldKeys, newKey("churn"))
	return k.coldKeys[len(k.coldKeys)-1]
}

func (k *churn) writeRecord(client *redis.Client) {
	ctx, key, value := context.Background(), k.drawKey(), fmt.Sprint(newID(), strings.Repeat(".", rand.IntN(500)))
	arguments := pickOne([][]any{
		{"SET", key, value},
		{"SET", key, value, "PX", 1 + rand.N(maxChurnTTL).Milliseconds()},
		{"SET", key, value, "PX", churnLongTTL.Milliseconds()},
		{"HSET", key, fmt.Sprint("field", rand.IntN(3)), value},
		{"ROAM.ENQUEUE", key, value, "MAXLEN", 3, "DROPOLDEST"},
		{"DEL", key},
		{"DEL", key},
		{"ROAM.ACQUIRE", key, "GRACE", maxChurnTTL.Milliseconds()},
	})
	reply, err := client.Do(ctx, arguments...).Result()
	if err != nil {
		return // The comparison is with the cluster's contents, so any outcome will do.
	}
	if k.successCount.Add(1); arguments[0] == "ROAM.ACQUIRE" && rand.IntN(2) == 0 {
		client.Do(ctx, "ROAM.RELEASE", key, reply)
	}
}

// contents has what a user can read of each existing record.
type contents map[string]admin.Change

// applyChange replaces or deletes one record.
func (all contents) applyChange(change admin.Change) {
	if change.IsDeleted {
		delete(all, string(change.Key))
	} else {
		all[string(change.Key)] = change
	}
}

// hasPendingExpiry reports whether a record of a churn has yet to expire.
func (all contents) hasPendingExpiry() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(all)), func(change admin.Change) bool {
		return !change.ExpiresAt.IsZero() && time.Until(change.ExpiresAt) < churnLongTTL/2
	})
}

// readContents scans the cluster as a backup does. That may write a record again, so stop the copy first.
func (c *cluster) readContents() contents {
	var mutex sync.Mutex
	all := contents{}
	source := backup.Connection{Client: c.pickNode().process.Load().admin, Timeout: waitTimeout}
	require.NoError(c.t, source.VisitRecords(c.t.Context(), func(_ context.Context, changes []bulk.Change, _ time.Time) error {
		mutex.Lock()
		defer mutex.Unlock()
		for index := range changes {
			all.applyChange(admin.ConvertChange(&changes[index]))
		}
		return nil
	}))
	return all
}

// describeRecord omits versions, sessions and the numbers of queue entries, which a copy need not keep.
func (c *cluster) describeRecord(change admin.Change) string {
	encoded, err := json.Marshal([]any{change.Value, change.Fields, change.QueueEntries, change.ExpiresAt})
	require.NoError(c.t, err)
	return string(encoded)
}

// requireEqualContents names the first keys that differ.
func (c *cluster) requireEqualContents(expected, actual contents, description string) {
	const maxReportedCount = 10
	require.NotEmpty(c.t, expected, description)
	var differences []string
	for key, change := range expected {
		if copied, found := actual[key]; !found || c.describeRecord(copied) != c.describeRecord(change) {
			differences = append(differences, fmt.Sprintf("%s is %.100s, expected %.100s", key, c.describeRecord(copied), c.describeRecord(change)))
		}
	}
	for key, copied := range actual {
		if _, found := expected[key]; !found {
			differences = append(differences, fmt.Sprintf("%s is %.100s, expected no record", key, c.describeRecord(copied)))
		}
	}
	require.Empty(c.t, differences[:min(len(differences), maxReportedCount)], "%s: %d of %d records differ", description, len(differences), len(expected))
	c.logEvent("%s: all %d records are equal", description, len(expected))
}

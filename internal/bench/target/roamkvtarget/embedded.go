package roamkvtarget

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// embeddedClient calls the node through the public API.
type embeddedClient struct {
	*observer
	*statusPoller
	public        *roamkv.Node
	hasLeaseReads bool
}

func newEmbeddedClient(plan *target.Plan, public *roamkv.Node, poller *statusPoller) *embeddedClient {
	return &embeddedClient{observer: newObserver(plan, node.From(public)), statusPoller: poller, public: public, hasLeaseReads: plan.Workload.LeaseReads}
}

func (c *embeddedClient) WaitUntilReady(ctx context.Context) error {
	return c.public.WaitUntilReady(ctx)
}

func (c *embeddedClient) WaitForCapacity(ctx context.Context) error {
	return c.public.WaitForCapacity(ctx)
}

func (c *embeddedClient) GetHealth() target.Health {
	health := c.observer.GetHealth()
	health.IsUnhealthy = c.isUnhealthy.Load()
	return health
}

func (c *embeddedClient) Drain(ctx context.Context) error { return c.public.Drain(ctx) }

func (c *embeddedClient) CountUnheldRecords() int {
	status := c.public.Status()
	return status.OwnedRecords - status.Handles
}

func (c *embeddedClient) Close() error { return errors.Join(c.closeServer(), c.public.Close()) }

func (c *embeddedClient) SelectKey(key string) target.Record { return &embeddedKey{c.public, key} }

func (c *embeddedClient) Acquire(ctx context.Context, key string, generation uint64) (target.Handle, error) {
	handle, err := c.public.Acquire(ctx, key, roamkv.WithGeneration(generation))
	if err != nil {
		return nil, err
	}
	return c.wrapHandle(handle), nil
}

// combiningClient implements target.Combiner. It is a separate type so that
// respClient, which embeds an embeddedClient, does not.
type combiningClient struct{ *embeddedClient }

func (c combiningClient) AcquireAndWrite(ctx context.Context, key string, generation uint64, payload string) (result target.Takeover, err error) {
	changes := []roamkv.Change{roamkv.SetField(payloadField, payload)}
	if payload == "" {
		changes[0] = roamkv.Increment(countField, 1)
	}
	handle, previous, err := c.public.AcquireAndApply(ctx, key, changes, roamkv.WithGeneration(generation))
	if result.Previous, err = decodeFields(previous, err); err == nil {
		result.Handle = c.wrapHandle(handle)
	}
	return result, err
}

func (c *embeddedClient) wrapHandle(handle *roamkv.Handle) target.Handle {
	if c.hasLeaseReads {
		return &leasedHandle{embeddedHandle{handle}, c.internal}
	}
	return embeddedHandle{handle}
}

// embeddedHandle is one pointer, so an interface holds it without an allocation, as an application holds its handle.
type embeddedHandle struct{ handle *roamkv.Handle }

func (h embeddedHandle) Token() uint64 { return h.handle.Token() }

// TryRead always fails, because a confirmed read waits for other nodes.
func (embeddedHandle) TryRead() (target.Contents, bool) { return target.Contents{}, false }

// leasedHandle is for a node with lease_reads.
type leasedHandle struct {
	embeddedHandle
	internal *node.Node
}

// TryRead is the path that Handle.Get takes first, plus a lookup of the key.
// Get itself may block, which would delay the load generator.
func (h *leasedHandle) TryRead() (target.Contents, bool) {
	record, ok := h.internal.ReadFenced(h.handle.Key(), h.handle.Token())
	if !ok {
		return target.Contents{}, false
	}
	contents, err := decodeFields(record, nil)
	return contents, err == nil
}

func (h embeddedHandle) Read(ctx context.Context) (target.Contents, error) {
	return decodeFields(h.handle.Get(ctx))
}

func (h embeddedHandle) Update(ctx context.Context, payload string) error {
	return h.handle.SetField(ctx, payloadField, payload)
}

func (h embeddedHandle) Increment(ctx context.Context) (int64, error) {
	return h.handle.Increment(ctx, countField, 1)
}

func (h embeddedHandle) IncrementOnce(ctx context.Context, requestID string) (int64, error) {
	id, err := roamkv.ParseRequestID(requestID)
	if err != nil {
		return 0, err
	}
	return h.handle.Increment(ctx, countField, 1, roamkv.WithRequestID(id))
}

func (h embeddedHandle) Lock(ctx context.Context, holder string, timeToLive time.Duration) (string, error) {
	return getLockToken(h.handle.Lock(ctx, lockName, holder, timeToLive))
}

func (h embeddedHandle) Unlock(ctx context.Context, lockToken string) (bool, error) {
	return h.handle.Unlock(ctx, lockName, lockToken)
}

func (h embeddedHandle) Delete(ctx context.Context) error {
	if _, err := h.handle.Delete(ctx); err != nil {
		return err
	}
	// The deletion stands even if the release fails.
	_ = h.Release(ctx)
	return nil
}

func (h embeddedHandle) Release(ctx context.Context) error { return h.handle.Release(ctx) }

type embeddedKey struct {
	public *roamkv.Node
	key    string
}

func (k *embeddedKey) Read(ctx context.Context) (target.Contents, error) {
	return decodeFields(k.public.Get(ctx, k.key))
}

func (k *embeddedKey) Update(ctx context.Context, payload string) error {
	return k.public.SetField(ctx, k.key, payloadField, payload)
}

func (k *embeddedKey) Increment(ctx context.Context) (int64, error) {
	return k.public.Increment(ctx, k.key, countField, 1)
}

func (k *embeddedKey) IncrementOnce(ctx context.Context, requestID string) (int64, error) {
	id, err := roamkv.ParseRequestID(requestID)
	if err != nil {
		return 0, err
	}
	return k.public.Increment(ctx, k.key, countField, 1, roamkv.WithRequestID(id))
}

func (k *embeddedKey) Lock(ctx context.Context, holder string, timeToLive time.Duration) (string, error) {
	return getLockToken(k.public.Lock(ctx, k.key, lockName, holder, timeToLive))
}

func (k *embeddedKey) Unlock(ctx context.Context, lockToken string) (bool, error) {
	return k.public.Unlock(ctx, k.key, lockName, lockToken)
}

func decodeFields[Record interface{ Field(string) (string, bool) }](record Record, err error) (target.Contents, error) {
	if err != nil {
		return target.Contents{}, err
	}
	payload, _ := record.Field(payloadField)
	count, _ := record.Field(countField)
	return parseContents(payload, count)
}

func parseContents(payload, count string) (contents target.Contents, err error) {
	contents.Payload = payload
	if count == "" {
		return contents, nil
	}
	if contents.Count, err = strconv.ParseInt(count, 10, 64); err != nil {
		return contents, fmt.Errorf("%w: field %q: %w", target.ErrCorrupt, countField, err)
	}
	return contents, nil
}

func getLockToken(lock roamkv.Lock, err error) (string, error) {
	if errors.Is(err, roamkv.ErrLocked) {
		return "", nil
	}
	return lock.Token, err
}

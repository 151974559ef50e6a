package main

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"time"

	mqtt "github.com/mochi-mqtt/server/v2"
	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/roamkv/roamkv"
)

const sessionExpiry = 24 * time.Hour

// session is one client's connection and the handle of its record.
type session struct {
	bufferedConnection
	sender
	node         *roamkv.Node
	epochs       *epochTracker
	queueEmptyAt time.Time
	// ctx ends with the connection. Its cause is context.Canceled unless the broker has closed that.
	ctx    context.Context
	cancel context.CancelCauseFunc

	client         *mqtt.Client
	clientID, will string
	handle         *roamkv.Handle
	isPresent      bool
	// keepAlive is that of the CONNECT, or 0 for none.
	keepAlive time.Duration
	// stalledAt is when the broker last made the client wait so long that it may have timed out.
	stalledAt time.Time
	// wasOpenAtShutdown is valid once closeOnError has ended ctx.
	wasOpenAtShutdown bool
}

func newSession(node *roamkv.Node, epochs *epochTracker, socket *net.TCPConn, queueEmptyAt time.Time) *session {
	s := &session{node: node, epochs: epochs, queueEmptyAt: queueEmptyAt}
	s.TCPConn, s.wakeUps = socket, make(chan struct{}, 1)
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	return s
}

// SetDeadline replaces the keep-alive deadline of mochi-mqtt, which computes 1.5 times the
// interval in whole seconds of 16 bits: 1 s for an interval of 1 s, and 2 s for one of 43,692 s.
func (s *session) SetDeadline(deadline time.Time) error {
	if s.keepAlive > 0 {
		deadline = time.Now().Add(s.keepAlive * 3 / 2)
	}
	return s.bufferedConnection.SetDeadline(deadline)
}

// acquireHandle takes the session from whichever broker has it.
func (s *session) acquireHandle(connect packets.ConnectParams) error {
	options := []roamkv.AcquireOption{
		roamkv.OnChange(func(*roamkv.Handle) { s.wakeSender() }),
		roamkv.OnLost(func(*roamkv.Handle) { s.closeOnError(roamkv.ErrFenced) }),
	}
	if s.will != "" {
		options = append(options, roamkv.WithHolderLossEvent(s.will))
	}
	var changes []roamkv.Change
	if connect.Clean {
		changes = []roamkv.Change{roamkv.Delete(), roamkv.ExpireWhenIdle(gracePeriod)}
	}
	handle, previous, err := s.acquireWithGeneration(changes, options)
	_, wasPersistent := previous.Field("persistent")
	s.handle, s.isPresent = handle, wasPersistent && !connect.Clean
	// The acquire must not set "persistent": an interruption would then preserve a clean session's state.
	if err == nil && !wasPersistent && !connect.Clean {
		err = s.applyChanges(s.ctx, roamkv.Delete(), roamkv.SetField("persistent", ""), roamkv.ExpireWhenIdle(sessionExpiry))
	}
	if err != nil {
		return err
	}
	age, isEstablished, err := readSocketAge(s.TCPConn, s.queueEmptyAt)
	if age > minOutage || !isEstablished {
		s.stalledAt = time.Now()
	}
	return err
}

// acquireWithGeneration fails with ErrStaleGeneration if the client has a later connection.
func (s *session) acquireWithGeneration(changes []roamkv.Change, options []roamkv.AcquireOption) (*roamkv.Handle, roamkv.Record, error) {
	for wasRefused := false; ; wasRefused = true {
		generation, isDelayed, err := s.computeGeneration()
		if err != nil {
			return nil, roamkv.Record{}, err
		}
		// No connection is later than one that has just begun. So the record's generation is in the
		// future: the previous broker's cluster time was ahead, or this broker has yet to see a new epoch.
		if wasRefused && !isDelayed {
			generation = 0
		}
		handle, previous, err := s.node.AcquireAndApply(context.Background(), sessionPrefix+s.clientID, changes,
			append(options, roamkv.WithGeneration(generation))...)
		if isDelayed || !errors.Is(err, roamkv.ErrStaleGeneration) {
			return handle, previous, err
		}
	}
}

// endHandle runs when the connection has closed, and decides when the will is due.
func (s *session) endHandle(outages *outageDetector) {
	s.cancel(nil)
	if s.handle == nil {
		return
	}
	ctx, cause := context.Background(), context.Cause(s.ctx)
	isCausedByClient := errors.Is(cause, context.Canceled) || errors.Is(cause, roamkv.ErrFenced) && s.handle.LossReason() == roamkv.LostByTakeover
	switch {
	case errors.Is(s.client.StopCause(), packets.CodeDisconnect): // never
	case !isCausedByClient, time.Since(s.stalledAt) < gracePeriod, outages.checkForOutage(s.RemoteAddr(), errors.Is(cause, roamkv.ErrFenced) && s.wasOpenAtShutdown): // unless the client reconnects
		s.handle.Detach()
		return
	case s.will != "": // now. Abandon causes no event once the client has reconnected.
		if err := publishWill(ctx, s.node, s.will); err != nil {
			slog.Warn("passing a will to the cluster", "client", s.clientID, "error", err)
			_ = s.handle.Abandon(ctx) // If this fails, the will follows the grace period.
			return
		}
	}
	// A failed trim causes only duplicates, so it must not delay the release for long.
	trimCtx, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	if record, err := s.readRecord(trimCtx); err == nil {
		_ = s.trimBacklog(trimCtx, record)
	}
	_, _ = retryCall(ctx, func() (any, error) { return nil, s.handle.Release(ctx) })
}

func (s *session) readRecord(ctx context.Context) (roamkv.Record, error) {
	return retryCall(ctx, func() (roamkv.Record, error) { return s.handle.Get(ctx) })
}

func (s *session) applyChanges(ctx context.Context, changes ...roamkv.Change) error {
	_, err := retryCall(ctx, func() ([]roamkv.Result, error) { return s.handle.Apply(ctx, changes) })
	return err
}

// addSubscription fails with ErrTooLarge if the session's record or the topic's is full.
func (s *session) addSubscription(topic string) error {
	key := topicPrefix + topic
	_, isPrivate := parsePrivateTopic(topic)
	if err := s.applyChanges(s.ctx, roamkv.SetField(key, "")); err != nil || isPrivate {
		return err
	}
	for {
		_, err := retryCall(s.ctx, func() (any, error) { return nil, s.node.SetField(s.ctx, key, s.handle.Key(), rand.Text()) })
		if !errors.Is(err, roamkv.ErrTooLarge) {
			return err
		}
		switch endedCount, pruneErr := pruneTopic(s.ctx, s.node, key, 1); {
		case pruneErr != nil:
			return pruneErr
		case endedCount == 0:
			return err
		}
	}
}

// runRequest runs the work for one of the client's packets, unless the connection is closing.
func (s *session) runRequest(request func() error) {
	startedAt := time.Now()
	if s.ctx.Err() == nil {
		s.closeOnError(request())
	}
	if time.Since(startedAt) > minOutage {
		s.stalledAt = time.Now()
	}
}

// closeOnError disconnects the client, so that it gets no acknowledgement of what has failed.
func (s *session) closeOnError(err error) {
	if err == nil {
		return
	}
	if s.ctx.Err() == nil && !errors.Is(err, roamkv.ErrFenced) {
		slog.Warn("disconnecting", "client", s.clientID, "error", err)
	}
	s.shutDown(func() {
		_, s.wasOpenAtShutdown, _ = readSocketAge(s.TCPConn, s.queueEmptyAt) // Unread packets can hide the peer's close from the reader.
		s.cancel(err)
	})
}

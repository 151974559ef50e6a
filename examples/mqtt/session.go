package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"math"
	"net"
	"sync"
	"time"

	mqtt "github.com/mochi-mqtt/server/v2"
	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/roamkv/roamkv"
)

const (
	sessionExpiry = 24 * time.Hour
	maxInFlight   = 256
)

// session is one client's connection and the handle of its record.
type session struct {
	net.Conn
	node      *roamkv.Node
	client    *mqtt.Client
	clientID  string
	handle    *roamkv.Handle
	isPresent bool

	mutex      sync.Mutex
	inFlight   map[uint16]bool // packet ids that await a PUBACK; nil before the CONNACK
	sentCursor roamkv.QueueCursor
}

// acquireHandle takes the session from whichever broker has it.
func (s *session) acquireHandle(connect packets.ConnectParams) error {
	options := []roamkv.AcquireOption{
		roamkv.OnChange(func(*roamkv.Handle) { s.sendMessages(func() {}) }),
		roamkv.OnLost(func(*roamkv.Handle) { s.client.Stop(packets.ErrServerUnavailable) }),
	}
	if connect.WillFlag {
		options = append(options, roamkv.WithHolderLossEvent(encodeMessage(connect.WillTopic, connect.WillPayload)))
	}
	changes := []roamkv.Change{roamkv.SetField("persistent", ""), roamkv.ExpireWhenIdle(sessionExpiry)}
	if connect.Clean {
		changes = []roamkv.Change{roamkv.Delete(), roamkv.ExpireWhenIdle(gracePeriod)}
	}
	handle, previous, err := s.acquireWithGeneration(changes, options)
	_, wasPersistent := previous.Field("persistent")
	s.handle, s.isPresent = handle, wasPersistent && !connect.Clean
	if previous.Exists() && !wasPersistent && !connect.Clean {
		return s.applyChanges(append([]roamkv.Change{roamkv.Delete()}, changes...)...)
	}
	return err
}

// acquireWithGeneration fails with ErrStaleGeneration if the client has a later connection.
func (s *session) acquireWithGeneration(changes []roamkv.Change, options []roamkv.AcquireOption) (*roamkv.Handle, roamkv.Record, error) {
	for ; ; time.Sleep(clockTolerance / 10) { // The previous broker's cluster time may be ahead.
		generation, isDelayed, err := computeGeneration(s.node, s.Conn)
		if err != nil {
			return nil, roamkv.Record{}, err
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
	switch {
	case s.handle == nil:
	case errors.Is(s.client.StopCause(), packets.CodeDisconnect): // never
		_, _ = retryCall(func() (any, error) { return nil, s.handle.Release(context.Background()) })
	case errors.Is(s.client.StopCause(), packets.ErrServerUnavailable), outages.checkForOutage(): // unless the client reconnects
		s.handle.Detach()
	default: // now, or after the grace period if this fails
		_ = s.handle.Abandon(context.Background())
	}
}

func (s *session) applyChanges(changes ...roamkv.Change) error {
	_, err := retryCall(func() ([]roamkv.Result, error) { return s.handle.Apply(context.Background(), changes) })
	return err
}

func (s *session) addSubscription(topic string) error {
	_, isPrivate := parsePrivateTopic(topic)
	if err := s.applyChanges(roamkv.SetField(topicPrefix+topic, "")); err != nil || isPrivate {
		return err
	}
	_, err := retryCall(func() (any, error) {
		return nil, s.node.SetField(context.Background(), topicPrefix+topic, s.handle.Key(), rand.Text())
	})
	return err
}

// sendMessages runs updateInFlight, trims the queue if all that was sent is acknowledged, and sends what follows.
func (s *session) sendMessages(updateInFlight func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previousCount := len(s.inFlight)
	if updateInFlight(); s.inFlight == nil {
		return
	}
	if previousCount > 0 && len(s.inFlight) == 0 {
		s.closeOnError(s.applyChanges(roamkv.TrimQueueThrough(s.sentCursor)))
	}
	record, err := retryCall(func() (roamkv.Record, error) { return s.handle.Get(context.Background()) })
	messages, _, cursorErr := record.ReadQueue(s.sentCursor)
	err = cmp.Or(err, cursorErr)
	trimmedSequence := record.LastSequence() - uint64(record.QueueLength())
	for cursor, message := range messages {
		if err != nil || cursor.Sequence() > trimmedSequence+maxInFlight {
			break
		}
		packet := packets.Packet{FixedHeader: packets.FixedHeader{Type: packets.Publish, Qos: 1}, PacketID: uint16(cursor.Sequence()%math.MaxUint16) + 1}
		packet.TopicName, packet.Payload = decodeMessage(message)
		s.inFlight[packet.PacketID], s.sentCursor, err = true, cursor, s.client.WritePacket(packet)
	}
	s.closeOnError(err)
}

// closeOnError disconnects the client, so that it gets no acknowledgement of what has failed.
func (s *session) closeOnError(err error) {
	if err != nil {
		slog.Warn("disconnecting", "client", s.clientID, "error", err)
		s.client.Stop(packets.ErrServerUnavailable)
	}
}

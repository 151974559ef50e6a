package main

import (
	"context"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/roamkv/roamkv"
)

const maxInFlight, maxInFlightBytes = 256, 1 << 20

// sendWindow has the messages from the oldest that awaits its PUBACK to the last that was sent.
type sendWindow struct {
	mutex                sync.Mutex
	messages             []sentMessage
	byteCount            int
	acknowledgedSequence uint64
}

type sentMessage struct {
	sequence       uint64
	byteCount      int
	isAcknowledged bool
}

func computePacketID(sequence uint64) uint16 { return uint16(sequence%math.MaxUint16) + 1 }

// addMessage returns false if the window is full.
func (w *sendWindow) addMessage(sequence uint64, byteCount int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.messages) >= maxInFlight || w.byteCount >= maxInFlightBytes {
		return false
	}
	w.messages, w.byteCount = append(w.messages, sentMessage{sequence: sequence, byteCount: byteCount}), w.byteCount+byteCount
	return true
}

func (w *sendWindow) acknowledgePacket(packetID uint16) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index := slices.IndexFunc(w.messages, func(m sentMessage) bool { return computePacketID(m.sequence) == packetID }); index >= 0 {
		w.messages[index].isAcknowledged = true
	}
	for ; len(w.messages) > 0 && w.messages[0].isAcknowledged; w.messages = w.messages[1:] {
		w.acknowledgedSequence, w.byteCount = w.messages[0].sequence, w.byteCount-w.messages[0].byteCount
	}
}

func (w *sendWindow) getAcknowledgedSequence() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.acknowledgedSequence
}

// sender delivers the backlog of one session. It has its own goroutine, so that neither
// the callbacks of the handle nor the reading of packets wait for it.
type sender struct {
	window  sendWindow
	wakeUps chan struct{}

	sentSequence   uint64
	cachedPageKey  string
	cachedMessages []string
}

func (s *sender) wakeSender() {
	select {
	case s.wakeUps <- struct{}{}:
	default:
	}
}

func (s *session) runSender() {
	for s.ctx.Err() == nil {
		s.closeOnError(s.sendMessages())
		select {
		case <-s.wakeUps:
		case <-s.ctx.Done():
		}
	}
}

// sendMessages fills the window from the pages and then from the queue, and removes what is acknowledged.
func (s *session) sendMessages() error {
	record, err := s.readRecord(s.ctx)
	if err != nil {
		return err
	}
	for _, page := range listPages(record) {
		if page.lastSequence <= s.sentSequence {
			continue
		}
		if s.cachedPageKey != page.key {
			if s.cachedMessages, err = readPage(s.ctx, s.node, page.key); err != nil {
				return err
			}
			s.cachedPageKey = page.key
		}
		for index, message := range s.cachedMessages {
			sequence := page.lastSequence - uint64(len(s.cachedMessages)-1-index)
			if sequence >= page.firstSequence && sequence > s.sentSequence && !s.sendMessage(sequence, message) {
				return s.trimBacklog(s.ctx, record)
			}
		}
		s.cachedPageKey, s.cachedMessages = "", nil
	}
	for cursor, message := range listQueue(record) {
		if cursor.Sequence() > s.sentSequence && !s.sendMessage(cursor.Sequence(), message) {
			break
		}
	}
	return s.trimBacklog(s.ctx, record)
}

// sendMessage returns false if the window is full or the client is closed.
func (s *session) sendMessage(sequence uint64, message string) bool {
	if !s.window.addMessage(sequence, len(message)) {
		return false
	}
	s.sentSequence = sequence
	packet := packets.Packet{FixedHeader: packets.FixedHeader{Type: packets.Publish, Qos: 1}, PacketID: computePacketID(sequence)}
	packet.TopicName, packet.Payload = decodeMessage(message)
	return s.client.WritePacket(packet) == nil
}

// trimBacklog removes the acknowledged messages that record has. It must not wait for an empty
// window, which a steady stream never has.
func (s *session) trimBacklog(ctx context.Context, record roamkv.Record) error {
	acknowledgedSequence := s.window.getAcknowledgedSequence()
	var changes []roamkv.Change
	for _, page := range listPages(record) {
		if page.lastSequence <= acknowledgedSequence {
			changes = append(changes, roamkv.DeleteField(page.key))
		} else if page.firstSequence <= acknowledgedSequence {
			page.firstSequence = acknowledgedSequence + 1
			changes = append(changes, roamkv.SetField(page.key, page.formatRange()))
		}
	}
	var acknowledged roamkv.QueueCursor
	for cursor := range listQueue(record) {
		if cursor.Sequence() > acknowledgedSequence {
			break
		}
		acknowledged = cursor
	}
	if acknowledged != (roamkv.QueueCursor{}) {
		changes = append(changes, roamkv.TrimQueueThrough(acknowledged))
	}
	if len(changes) == 0 {
		return nil
	}
	return s.applyChanges(ctx, changes...)
}

func listQueue(record roamkv.Record) iter.Seq2[roamkv.QueueCursor, string] {
	entries, _, _ := record.ReadQueue(roamkv.QueueCursor{}) // The zero cursor fits every queue.
	return entries
}

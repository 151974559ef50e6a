package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/roamkv/roamkv"
)

// The protocol has one command per line:
//
//	HELLO device generation    WELCOME message_count    resumes the session
//	SEND message_id            ACK message_count        counts a message once
//	                           BYE reason               the gateway hangs up
//
// Spaces or tabs separate the arguments, which may contain any other bytes.
// A device raises its generation with every connection. A real gateway would
// authenticate the device before it acquires the session. A session remembers the ids of its
// last maxRememberedIDs messages, so a device must have no more than that without an ACK.

const (
	helloTimeout = 10 * time.Second
	// sessionTimeout is how long a session outlives its device's connection.
	sessionTimeout   = time.Hour
	maxRememberedIDs = 1000
	// byeTimeout is how long a lost session's connection has for its last lines.
	byeTimeout       = time.Second
	acceptRetryDelay = 100 * time.Millisecond
)

// serveDevices accepts connections until listener is closed.
func serveDevices(listener net.Listener, node *roamkv.Node) error {
	for {
		// In a reconnect storm, further devices wait in the listen queue.
		if err := node.WaitForCapacity(context.Background()); err != nil {
			return err
		}
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil { // for example, at the limit of file descriptors
			slog.Warn("retrying a failed accept", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		go func() {
			defer connection.Close()
			if err := serveDevice(connection, node); err != nil {
				fmt.Fprintln(connection, "BYE", err)
			}
		}()
	}
}

var errSessionLost = errors.New("the session has left this gateway")

func serveDevice(connection net.Conn, node *roamkv.Node) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	lines := bufio.NewScanner(connection)
	lines.Split(scanCompleteLines)
	device, generation, err := readHello(connection, lines)
	if err != nil {
		return err
	}

	// From here on, the device's previous connection can no longer write.
	session, err := node.Acquire(ctx, "device:"+device, roamkv.WithGeneration(generation))
	if err != nil {
		return err
	}
	defer session.Release(ctx) //nolint:errcheck // The next Acquire ends the handle anyway.
	go func() {
		<-session.Lost()
		_ = connection.SetReadDeadline(time.Now()) // interrupts lines.Scan
		_ = connection.SetWriteDeadline(time.Now().Add(byeTimeout))
	}()

	messageCount, err := resumeSession(ctx, session)
	if err != nil {
		return err
	}
	fmt.Fprintln(connection, "WELCOME", messageCount)
	for lines.Scan() {
		if messageCount, err = countMessage(ctx, session, lines.Text()); err != nil {
			return err
		}
		fmt.Fprintln(connection, "ACK", messageCount)
	}
	select {
	case <-session.Lost():
		return errSessionLost
	default:
		return lines.Err()
	}
}

// scanCompleteLines discards a last line without a newline, which a broken connection has truncated.
func scanCompleteLines(data []byte, _ bool) (advance int, line []byte, err error) {
	return bufio.ScanLines(data, false)
}

func readHello(connection net.Conn, lines *bufio.Scanner) (device string, generation uint64, err error) {
	if err := connection.SetReadDeadline(time.Now().Add(helloTimeout)); err != nil {
		return "", 0, err
	}
	lines.Scan()
	arguments, isValid := parseCommand(lines.Text(), "HELLO", 2)
	if isValid {
		generation, err = strconv.ParseUint(arguments[1], 10, 64)
	}
	if !isValid || err != nil {
		return "", 0, errors.New("expected HELLO device generation")
	}
	return arguments[0], generation, connection.SetReadDeadline(time.Time{})
}

// parseCommand keeps every byte of the arguments. fmt.Sscanf would map distinct ids to one:
// it replaces invalid UTF-8, and ignores the rest of the line.
func parseCommand(line, name string, argumentCount int) (arguments []string, isValid bool) {
	words := strings.FieldsFunc(line, func(character rune) bool { return character == ' ' || character == '\t' })
	if len(words) != 1+argumentCount || words[0] != name {
		return nil, false
	}
	return words[1:], true
}

// resumeSession creates the session if it is new, and returns its message count.
func resumeSession(ctx context.Context, session *roamkv.Handle) (int64, error) {
	messageCount, err := session.Increment(ctx, "messages", 0)
	if err != nil {
		return 0, err
	}
	_, err = session.ExpireWhenIdle(ctx, sessionTimeout)
	return messageCount, err
}

// sessionRecord is the part of a [roamkv.Handle] that counts messages.
type sessionRecord interface {
	Get(context.Context, ...roamkv.Option) (roamkv.Record, error)
	Apply(context.Context, []roamkv.Change, ...roamkv.Option) ([]roamkv.Result, error)
}

// countMessage runs a SEND command. A device that missed the ACK sends the
// message again, possibly to another gateway, and it still counts once.
func countMessage(ctx context.Context, session sessionRecord, line string) (int64, error) {
	arguments, isValid := parseCommand(line, "SEND", 1)
	if !isValid {
		return 0, errors.New("expected SEND message_id")
	}
	messageID := arguments[0]
	// The request id recognizes a message that a gateway of another version has counted.
	messageCount, err := countMessageID(ctx, session, messageID, roamkv.WithRequestID(messageID))
	if errors.Is(err, roamkv.ErrRequestIDExpired) { // The queue alone decides.
		return countMessageID(ctx, session, messageID)
	}
	return messageCount, err
}

func countMessageID(ctx context.Context, session sessionRecord, messageID string, options ...roamkv.Option) (int64, error) {
	// A request id lasts only 30 s for certain, so the record's queue has the latest ids.
	// No other write can come between this read and the commit, since the handle is exclusive.
	record, err := session.Get(ctx)
	if err != nil {
		return 0, err
	}
	text, _ := record.Field("messages")
	messageCount, err := strconv.ParseInt(cmp.Or(text, "0"), 10, 64)
	if err != nil {
		return 0, err
	}
	for _, entry := range record.QueueAfter(0) {
		if countText, isCounted := strings.CutPrefix(entry, messageID+" "); isCounted {
			return strconv.ParseInt(countText, 10, 64)
		}
	}
	changes := append([]roamkv.Change{roamkv.Increment("messages", 1)}, buildIDChanges(record, messageID, messageCount+1)...)
	results, err := session.Apply(ctx, changes, options...)
	if errors.Is(err, roamkv.ErrRequestIDReused) { // A gateway of another version has counted it, without storing its id.
		_, err = session.Apply(ctx, buildIDChanges(record, messageID, messageCount))
		return messageCount, err
	}
	if err != nil {
		return 0, err
	}
	return results[0].Sum, nil
}

// buildIDChanges stores messageID, which has no space, with the messageCount of its ACK.
func buildIDChanges(record roamkv.Record, messageID string, messageCount int64) []roamkv.Change {
	changes := []roamkv.Change{roamkv.Enqueue(fmt.Sprintf("%s %d", messageID, messageCount))}
	if record.QueueLength() >= maxRememberedIDs {
		changes = append(changes, roamkv.TrimQueue(record.LastSequence()+1-maxRememberedIDs))
	}
	return changes
}

package main

import (
	"bufio"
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
//	MESSAGE number             ACK number               counts a message once
//	                           BYE reason               the gateway closes the connection
//
// Spaces or tabs separate the arguments, and a device's name may contain any other bytes.
// A device raises its generation with every connection. A real gateway would authenticate
// the device before it acquires the session.
//
// A device numbers its messages consecutively from 1, and after a reconnect repeats those
// above message_count. A message_count below its last ACK means that the session has expired.

const (
	helloTimeout = 10 * time.Second
	// sessionTimeout is how long a session outlives its device's connection.
	sessionTimeout = time.Hour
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
		number, err := parseMessage(lines.Text())
		if err != nil {
			return err
		}
		if messageCount, err = countMessage(ctx, session, messageCount, number); err != nil {
			return err
		}
		fmt.Fprintln(connection, "ACK", number)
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

// parseCommand keeps every byte of the arguments. fmt.Sscanf would map distinct names to one:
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

func parseMessage(line string) (number int64, err error) {
	arguments, isValid := parseCommand(line, "MESSAGE", 1)
	if isValid {
		number, err = strconv.ParseInt(arguments[0], 10, 64)
	}
	if !isValid || err != nil || number < 1 {
		return 0, errors.New("expected MESSAGE number")
	}
	return number, nil
}

// countMessage returns the new messageCount. A device that missed an ACK sends the message
// again, possibly to another gateway, and it still counts once: the handle is exclusive,
// and any error ends the connection, so messageCount is the stored one.
func countMessage(ctx context.Context, session *roamkv.Handle, messageCount, number int64) (int64, error) {
	switch {
	case number <= messageCount:
		return messageCount, nil
	case number > messageCount+1:
		return 0, fmt.Errorf("message number is %d, expected at most %d", number, messageCount+1)
	}
	return session.Increment(ctx, "messages", 1)
}

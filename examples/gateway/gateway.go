package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/roamkv/roamkv"
)

// The protocol has one command per line:
//
//	HELLO device generation    WELCOME message_count    resumes the session
//	SEND message_id            ACK message_count        counts a message once
//	                           BYE reason               the gateway hangs up
//
// A device raises its generation with every connection. A real gateway would
// authenticate the device before it acquires the session.

const (
	helloTimeout = 10 * time.Second
	// sessionTimeout is how long a session outlives its device's connection.
	sessionTimeout = time.Hour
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
		if err != nil {
			return err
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

func readHello(connection net.Conn, lines *bufio.Scanner) (device string, generation uint64, err error) {
	if err := connection.SetReadDeadline(time.Now().Add(helloTimeout)); err != nil {
		return "", 0, err
	}
	lines.Scan()
	if _, err := fmt.Sscanf(lines.Text(), "HELLO %s %d", &device, &generation); err != nil {
		return "", 0, errors.New("expected HELLO device generation")
	}
	return device, generation, connection.SetReadDeadline(time.Time{})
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

// countMessage runs a SEND command. A device that missed the ACK sends the
// message again, possibly to another gateway, and it still counts once.
func countMessage(ctx context.Context, session *roamkv.Handle, line string) (int64, error) {
	var messageID string
	if _, err := fmt.Sscanf(line, "SEND %s", &messageID); err != nil {
		return 0, errors.New("expected SEND message_id")
	}
	return session.Increment(ctx, "messages", 1, roamkv.WithRequestID(messageID))
}

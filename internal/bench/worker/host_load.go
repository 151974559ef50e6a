package worker

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	hostConnectionCount = 256
	hostMessageBytes    = 128
)

// startHostLoad runs host_messages_per_s until the end of the traffic.
func (g *generator) startHostLoad(ctx context.Context) {
	if g.load.HostMessagesPerSecond == 0 {
		return
	}
	g.callers.goroutines.Go(func() {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		// With a deadline, a dial could fail before ctx reports its end.
		defer time.AfterFunc(g.start+g.load.Duration.Duration()-g.clock.Now(), cancel).Stop()
		defer context.AfterFunc(g.stopped, cancel)()
		if err := runHostLoad(ctx, g.load.HostMessagesPerSecond); err != nil {
			g.abort(err)
		}
	})
}

// runHostLoad imitates the work of the embedding server: its own loopback
// connections echo messagesPerSecond messages until ctx ends.
func runHostLoad(ctx context.Context, messagesPerSecond float64) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return fmt.Errorf("listen for host_messages_per_s: %w", err)
	}
	group, groupCtx := errgroup.WithContext(ctx)
	context.AfterFunc(groupCtx, func() { listener.Close() })
	startEndpoint := func(connect func() (net.Conn, error), serve func(net.Conn) error) {
		group.Go(func() error {
			conn, err := connect()
			if err != nil {
				return err
			}
			context.AfterFunc(groupCtx, func() { conn.Close() })
			return serve(conn)
		})
	}
	dial := func() (net.Conn, error) {
		return new(net.Dialer).DialContext(groupCtx, "tcp", listener.Addr().String())
	}
	for range hostConnectionCount {
		startEndpoint(listener.Accept, echoMessages)
		startEndpoint(dial, func(conn net.Conn) error { return sendMessages(groupCtx, conn, messagesPerSecond/hostConnectionCount) })
	}
	if err := group.Wait(); ctx.Err() == nil {
		return fmt.Errorf("echo host_messages_per_s: %w", err)
	}
	return nil
}

func echoMessages(conn net.Conn) error {
	message := make([]byte, hostMessageBytes)
	for {
		if _, err := io.ReadFull(conn, message); err != nil {
			return err
		}
		if _, err := conn.Write(message); err != nil {
			return err
		}
	}
}

// sendMessages sends at the times of a Poisson process, and reads each echo.
func sendMessages(ctx context.Context, conn net.Conn, messagesPerSecond float64) error {
	message, timer := make([]byte, hostMessageBytes), time.NewTimer(0)
	for sendAt := time.Now(); ; {
		sendAt = sendAt.Add(time.Duration(min(rand.ExpFloat64()/messagesPerSecond, time.Hour.Seconds()) * float64(time.Second)))
		timer.Reset(time.Until(sendAt))
		select {
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		if _, err := conn.Write(message); err != nil {
			return err
		}
		if _, err := io.ReadFull(conn, message); err != nil {
			return err
		}
	}
}

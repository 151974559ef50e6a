package clients

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/support/freeport"
)

const (
	// maxRequestsInFlight is the number of devices that wait for a count at a time.
	maxRequestsInFlight = 256
	pushInterval        = 5 * time.Millisecond
	pipelineLength      = 500
)

// fleet plays the devices and the back end of the example gateways, and records the history.
type fleet struct {
	t *testing.T
	// backEnd avoids the first node, which gets most faults.
	backEnd *redis.Client
	// requestSlots has an element for each count without a reply.
	requestSlots chan struct{}
	// isSaturating removes the pause between two rounds of counts, so that a fault finds writes in progress.
	isSaturating atomic.Bool

	mutex           sync.Mutex
	histories       map[string]*deviceHistory
	connectingCount int
	// failure is set by the first line that no correct run has.
	failure error
}

func newFleet(t *testing.T, cluster *processCluster) *fleet {
	var addresses []string
	for _, n := range cluster.nodes[1:] {
		addresses = append(addresses, n.ClientAddress)
	}
	backEnd := redis.NewClient(&redis.Options{Dialer: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", addresses[mathrand.IntN(len(addresses))])
	}})
	t.Cleanup(func() { require.NoError(t, backEnd.Close()) })
	return &fleet{t: t, backEnd: backEnd, requestSlots: make(chan struct{}, maxRequestsInFlight), histories: map[string]*deviceHistory{}}
}

func getKey(deviceID string) string { return "device:" + deviceID }

func (f *fleet) updateHistory(deviceID string, update func(*deviceHistory)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.histories[deviceID] == nil {
		f.histories[deviceID] = new(deviceHistory)
	}
	update(f.histories[deviceID])
}

// waitUntil calls condition under the mutex. It ends the test at the first failure.
func (f *fleet) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	waitUntil(f.t, description, func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		require.NoError(f.t, f.failure)
		return condition()
	})
}

func (f *fleet) waitForEach(description string, deviceIDs []string, condition func(*deviceHistory) bool) {
	f.t.Helper()
	f.waitUntil(description, func() bool {
		return !slices.ContainsFunc(deviceIDs, func(id string) bool { return !condition(f.histories[id]) })
	})
}

// startGateway runs the example in directory, and returns its address.
func (f *fleet) startGateway(l language, directory, nodeAddress string) string {
	port, err := freeport.Default.Reserve(1)
	require.NoError(f.t, err)
	command := l.newCommand(f.t, directory, "gateway"+l.extension, strconv.Itoa(port), nodeAddress)
	command.Stderr = f.t.Output()
	output, err := command.StdoutPipe()
	require.NoError(f.t, err)
	require.NoError(f.t, command.Start())
	lines, exited := bufio.NewScanner(output), make(chan struct{})
	isListening := lines.Scan()
	go func() {
		defer close(exited)
		for lines.Scan() {
			f.updateHistory(strings.TrimPrefix(lines.Text(), "will "), func(h *deviceHistory) { h.hasWill = true })
		}
		err := command.Wait()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.failure = fmt.Errorf("the gateway has exited: %w", err)
	}()
	f.t.Cleanup(func() { <-exited })
	require.True(f.t, isListening)
	return freeport.FormatAddress(port)
}

// connectDevices returns the connection that carries the devices, once all have a session.
func (f *fleet) connectDevices(gatewayAddress string, deviceIDs []string) net.Conn {
	connection, err := net.Dial("tcp", gatewayAddress)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	go f.receiveLines(connection)
	for batch := range slices.Chunk(deviceIDs, 4*pipelineLength) {
		f.sendToEach(connection, batch, "connect", func(*deviceHistory) { f.connectingCount++ })
		f.waitUntil("the devices have sessions", func() bool { return f.connectingCount == 0 })
	}
	return connection
}

// sendToEach calls update before it sends the line of a device.
func (f *fleet) sendToEach(connection io.Writer, deviceIDs []string, verb string, update func(*deviceHistory)) {
	for _, id := range deviceIDs {
		f.updateHistory(id, update)
		_, err := fmt.Fprintln(connection, id, verb)
		require.NoError(f.t, err)
	}
}

func (f *fleet) receiveLines(connection net.Conn) {
	for lines := bufio.NewScanner(connection); lines.Scan(); {
		words := append(strings.Fields(lines.Text()), "", "", "", "")
		f.updateHistory(words[0], func(h *deviceHistory) {
			switch words[1] {
			case "ready":
				f.connectingCount--
			case "count":
				h.counts = append(h.counts, words[2])
				<-f.requestSlots
			case "push":
				h.pushes = append(h.pushes, words[3])
				go fmt.Fprintln(connection, words[0], "ack", words[2]) // the scanner sees a broken connection
			case "closed":
				h.closeCount++
			default:
				h.errorLines = append(h.errorLines, lines.Text())
			}
			if f.failure == nil && (len(h.errorLines) > 0 || h.closeCount > h.expectedCloseCount) {
				f.failure = fmt.Errorf("unexpected line %q", lines.Text())
			}
		})
	}
}

// sendCounts lets the devices send "count" in turn, until ctx ends.
func (f *fleet) sendCounts(ctx context.Context, connection net.Conn, deviceIDs []string) {
	for {
		if !f.isSaturating.Load() {
			time.Sleep(pollInterval)
		}
		for _, id := range deviceIDs {
			select {
			case <-ctx.Done():
				return
			case f.requestSlots <- struct{}{}:
			}
			f.updateHistory(id, func(h *deviceHistory) { h.requestCount++ })
			if _, err := fmt.Fprintln(connection, id, "count"); err != nil {
				return
			}
		}
	}
}

// sendPushes enqueues messages for random devices until ctx ends. It finishes the message in progress.
func (f *fleet) sendPushes(ctx context.Context, deviceIDs []string) {
	for ; ctx.Err() == nil; time.Sleep(pushInterval) {
		id, message := deviceIDs[mathrand.IntN(len(deviceIDs))], 0
		f.updateHistory(id, func(h *deviceHistory) {
			h.enqueuedCount++
			message = h.enqueuedCount
		})
		requestID := fmt.Sprintf("once@%d:%s", time.Now().UnixMilli(), rand.Text())
		for f.backEnd.Do(f.t.Context(), "ROAM.ONCE", requestID, "ROAM.ENQUEUE", getKey(id), message).Err() != nil && f.t.Context().Err() == nil {
			time.Sleep(pollInterval)
		}
	}
}

// waitForRound waits until each device has the reply to a count that it sent after this call.
func (f *fleet) waitForRound(deviceIDs []string) {
	f.t.Helper()
	requestCounts := map[*deviceHistory]int{}
	for _, id := range deviceIDs {
		f.updateHistory(id, func(h *deviceHistory) { requestCounts[h] = h.requestCount })
	}
	f.waitForEach("each device has written", deviceIDs, func(h *deviceHistory) bool { return len(h.counts) > requestCounts[h] })
}

// waitForReplies repeats a command for each device until accept returns true for its reply.
func (f *fleet) waitForReplies(description string, deviceIDs []string, build func(key string) []any, accept func(id string, reply *redis.Cmd) bool) {
	f.t.Helper()
	for batch := range slices.Chunk(deviceIDs, pipelineLength) {
		waitUntil(f.t, description, func() bool {
			pipeline := f.backEnd.Pipeline()
			replies := map[string]*redis.Cmd{}
			for _, id := range batch {
				replies[id] = pipeline.Do(f.t.Context(), build(getKey(id))...)
			}
			_, _ = pipeline.Exec(f.t.Context()) // each reply has its error
			batch = slices.DeleteFunc(slices.Clone(batch), func(id string) bool { return accept(id, replies[id]) })
			f.waitUntil("no line is unexpected", func() bool { return true })
			return len(batch) == 0
		})
	}
}

func (f *fleet) waitForHolder(deviceIDs []string, nodeName string) {
	f.t.Helper()
	f.waitForReplies(nodeName+" has the handles", deviceIDs, func(key string) []any { return []any{"ROAM.LOCATE", key} }, func(_ string, reply *redis.Cmd) bool {
		location, _ := reply.Val().(map[any]any)
		return location["holder"] == nodeName
	})
}

func (f *fleet) readStoredCounts(deviceIDs []string) {
	f.waitForReplies("the counts are read", deviceIDs, func(key string) []any { return []any{"HGET", key, "messages"} }, func(id string, reply *redis.Cmd) bool {
		storedCount, err := reply.Int()
		f.updateHistory(id, func(h *deviceHistory) { h.storedCount = storedCount })
		return err == nil || errors.Is(err, redis.Nil)
	})
}

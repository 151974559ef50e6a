package valkeytarget

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/redis/rueidis"

	"github.com/roamkv/roamkv/internal/bench/target"
)

const (
	// waitTimeout limits WAIT and WAITAOF, and replyTimeout a whole batch.
	waitTimeout  = 2 * time.Second
	replyTimeout = waitTimeout + time.Second
	bufferBytes  = 64 << 10
)

// redirectCodes begin the errors of a server that is not, or not yet, the primary.
var redirectCodes = []string{"MOVED", "READONLY", "CLUSTERDOWN", "LOADING", "MASTERDOWN"}

// dial returns a client with one connection, which it uses on the caller's goroutine.
func (c *cluster) dial(address string) (rueidis.Client, error) {
	dialed, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress: []string{address}, TLSConfig: c.tlsConfig, ForceSingleClient: true, PipelineMultiplex: -1,
		// A negative KeepAlive also disables the background pings.
		Dialer: net.Dialer{Timeout: replyTimeout, KeepAlive: -1}, ConnWriteTimeout: replyTimeout,
		DisableRetry: true, DisableCache: true, ClientSetInfo: rueidis.DisableClientSetInfo,
		ReadBufferEachConn: bufferBytes, WriteBufferEachConn: bufferBytes, RingScaleEachConn: 1,
	})
	if err != nil && dialed != nil {
		dialed.Close()
	}
	return dialed, err
}

// buildCommand marks no command as blocking, which would move it to another connection.
func buildCommand(builder rueidis.Client, arguments []string) rueidis.Completed {
	return builder.B().Arbitrary(arguments...).Build()
}

// connection sends one batch at a time to the primary of its shard.
type connection struct {
	shard *shard
	// waitCommand ends every batch. It is nil on a connection for reads.
	waitCommand []string
	// current is nil, or connected to the server with serverIndex.
	current     rueidis.Client
	serverIndex int32
	commands    []rueidis.Completed
}

func (c *connection) sendBatch(batch []*call) {
	if err := c.connect(); err != nil {
		c.selectNextServer()
		for _, unsent := range batch {
			unsent.Err = fmt.Errorf("%w: %w", target.ErrUnavailable, err)
		}
		return
	}
	c.commands = c.commands[:0]
	for _, next := range batch {
		c.commands = append(c.commands, buildCommand(c.current, next.Request))
	}
	if c.waitCommand != nil {
		c.commands = append(c.commands, buildCommand(c.current, c.waitCommand))
	}
	results := c.current.DoMulti(context.Background(), c.commands...)
	var waitErr error
	if c.waitCommand != nil {
		waitErr = checkAcknowledgements(results[len(batch)])
	}
	hasFailed := false
	for index, sent := range batch {
		sent.Reply, sent.Err = classifyResult(results[index])
		if sent.Err != nil {
			hasFailed = true
		} else if waitErr != nil {
			sent.Err = fmt.Errorf("%w: %w", target.ErrOutcomeUnknown, waitErr)
		}
	}
	if hasFailed {
		c.selectNextServer()
	}
}

func (c *connection) connect() error {
	primaryIndex := c.shard.primaryIndex.Load()
	if c.current != nil && c.serverIndex == primaryIndex {
		return nil
	}
	c.disconnect()
	c.serverIndex = primaryIndex
	dialed, err := c.shard.dial(c.shard.servers[primaryIndex].address)
	if err == nil {
		c.current = dialed
	}
	return err
}

func (c *connection) disconnect() {
	if c.current != nil {
		c.current.Close()
		c.current = nil
	}
}

// selectNextServer makes the shard's connections try its next server. Slots
// never move between shards, so that finds the primary without a topology query.
func (c *connection) selectNextServer() {
	c.disconnect()
	c.shard.primaryIndex.CompareAndSwap(c.serverIndex, (c.serverIndex+1)%int32(len(c.shard.servers)))
}

// classifyResult maps the error of a command to the classes of package target.
func classifyResult(result rueidis.RedisResult) (rueidis.RedisMessage, error) {
	if err := result.NonRedisError(); err != nil {
		return rueidis.RedisMessage{}, fmt.Errorf("%w: %w", target.ErrOutcomeUnknown, err)
	}
	reply, err := result.ToMessage()
	if err == nil || rueidis.IsRedisNil(err) {
		return reply, nil
	}
	if code, _, _ := strings.Cut(err.Error(), " "); slices.Contains(redirectCodes, code) {
		err = fmt.Errorf("%w: %w", target.ErrUnavailable, err)
	}
	return reply, err
}

// checkAcknowledgements checks the count of WAIT, or both counts of WAITAOF.
func checkAcknowledgements(result rueidis.RedisResult) error {
	reply, err := result.ToMessage()
	if err != nil {
		return err
	}
	counts := []rueidis.RedisMessage{reply}
	if reply.IsArray() {
		if counts, err = reply.ToArray(); err != nil {
			return err
		}
	}
	for index := range counts {
		if count, err := counts[index].ToInt64(); err != nil || count < 1 {
			return errors.Join(fmt.Errorf("no second copy was confirmed within %v", waitTimeout), err)
		}
	}
	return nil
}

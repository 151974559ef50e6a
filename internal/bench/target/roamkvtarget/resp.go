package roamkvtarget

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/redis/rueidis"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/frontend/resp"
)

// lane is a class of commands with connections of its own. Replies arrive in
// order, so on one connection a local read would wait for every earlier write,
// and a write for every earlier takeover.
type lane int

const (
	readLane lane = iota
	writeLane
	// lookupLane carries the commands that may have to find the record.
	lookupLane
	laneCount
)

// respClient calls the node of its own process over loopback TCP. Only the
// calls on records differ from those of embeddedClient.
type respClient struct {
	*embeddedClient
	server *resp.Server
	lanes  []pipeline
}

// pipeline is a connection whose deadlines begin when a command can be sent, like the
// socket timeouts of other clients. With a full ring, rueidis waits regardless of the
// deadline and then sends the command, so no reply of any server would be in time.
type pipeline struct {
	rueidis.Client
	slots chan struct{}
}

func (p pipeline) Do(ctx context.Context, command rueidis.Completed) rueidis.RedisResult {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		return p.Client.Do(ctx, command)
	}
	ctx, cancel, _ := target.Enqueue(ctx, p.slots, struct{}{}) // It cannot fail with a deadline.
	defer cancel()
	defer func() { <-p.slots }()
	return p.Client.Do(ctx, command)
}

func newRESPClient(embedded *embeddedClient, port int) (*respClient, error) {
	server, err := resp.Listen(resp.Config{Address: net.JoinHostPort("127.0.0.1", strconv.Itoa(port))}, embedded.internal)
	if err != nil {
		return nil, err
	}
	client := &respClient{embeddedClient: embedded, server: server}
	for range laneCount {
		connection, err := rueidis.NewClient(rueidis.ClientOption{
			InitAddress: []string{server.Address()}, ForceSingleClient: true, PipelineMultiplex: -1,
			DisableCache: true,
			// A hidden retry would look like a duplicated write.
			DisableRetry: true,
		})
		if err != nil {
			return nil, errors.Join(err, client.closeConnections())
		}
		client.lanes = append(client.lanes, pipeline{connection, make(chan struct{}, 1<<rueidis.DefaultRingScale)})
	}
	return client, nil
}

func (c *respClient) closeConnections() error {
	for _, connection := range c.lanes {
		connection.Close()
	}
	return c.server.Close()
}

func (c *respClient) Close() error {
	return errors.Join(c.closeConnections(), c.embeddedClient.Close())
}

func (c *respClient) SelectKey(key string) target.Record { return &respRecord{client: c, key: key} }

func (c *respClient) Acquire(ctx context.Context, key string, generation uint64) (target.Handle, error) {
	connection := c.lanes[lookupLane]
	command := connection.B().Arbitrary("ROAM.ACQUIRE", key, "GENERATION", strconv.FormatUint(generation, 10)).Build()
	token, err := connection.Do(ctx, command).AsUint64()
	if err = classifyError(err); errors.Is(err, target.ErrFenced) {
		return nil, target.ErrStaleGeneration
	} else if err != nil {
		return nil, err
	}
	return &respRecord{client: c, key: key, token: token, tokenText: strconv.FormatUint(token, 10)}, nil
}

// respRecord is a handle if it has a token.
type respRecord struct {
	client    *respClient
	key       string
	token     uint64
	tokenText string
	// requestID is set only in the copy that IncrementOnce makes.
	requestID string
}

func (r *respRecord) runCommand(ctx context.Context, fencedLane lane, name string, arguments ...string) rueidis.RedisResult {
	connection, words := r.client.lanes[lookupLane], make([]string, 0, 6)
	if r.token != 0 {
		connection, words = r.client.lanes[fencedLane], append(words, "ROAM.FENCED", r.tokenText)
	}
	if r.requestID != "" {
		words = append(words, "ROAM.ONCE", r.requestID)
	}
	return connection.Do(ctx, connection.B().Arbitrary(append(words, name, r.key)...).Args(arguments...).Build())
}

func (r *respRecord) Token() uint64 { return r.token }

func (r *respRecord) TryRead() (target.Contents, bool) { return target.Contents{}, false }

func (r *respRecord) Read(ctx context.Context) (target.Contents, error) {
	values, err := r.runCommand(ctx, readLane, "HMGET", payloadField, countField).AsStrSlice()
	if err != nil {
		return target.Contents{}, classifyError(err)
	}
	if len(values) != 2 {
		return target.Contents{}, fmt.Errorf("%w: HMGET of 2 fields returned %d", target.ErrCorrupt, len(values))
	}
	return parseContents(values[0], values[1])
}

func (r *respRecord) Update(ctx context.Context, payload string) error {
	return classifyError(r.runCommand(ctx, writeLane, "HSET", payloadField, payload).Error())
}

func (r *respRecord) Increment(ctx context.Context) (int64, error) {
	count, err := r.runCommand(ctx, writeLane, "HINCRBY", countField, "1").AsInt64()
	return count, classifyError(err)
}

func (r *respRecord) IncrementOnce(ctx context.Context, requestID string) (int64, error) {
	identified := *r
	identified.requestID = requestID
	return identified.Increment(ctx)
}

func (r *respRecord) Lock(ctx context.Context, holder string, timeToLive time.Duration) (string, error) {
	lockToken, err := r.runCommand(ctx, writeLane, "ROAM.LOCK", lockName, holder, strconv.FormatInt(timeToLive.Milliseconds(), 10)).ToString()
	if rueidis.IsRedisNil(err) {
		return "", nil
	}
	return lockToken, classifyError(err)
}

func (r *respRecord) Unlock(ctx context.Context, lockToken string) (bool, error) {
	wasHeld, err := r.runCommand(ctx, writeLane, "ROAM.UNLOCK", lockName, lockToken).AsBool()
	return wasHeld, classifyError(err)
}

func (r *respRecord) Delete(ctx context.Context) error {
	if err := r.runCommand(ctx, writeLane, "DEL").Error(); err != nil {
		return classifyError(err)
	}
	// The deletion stands even if the release fails.
	_ = r.Release(ctx)
	return nil
}

func (r *respRecord) Release(ctx context.Context) error {
	connection := r.client.lanes[writeLane]
	return classifyError(connection.Do(ctx, connection.B().Arbitrary("ROAM.RELEASE", r.key, r.tokenText).Build()).Error())
}

// classifyError maps the prefix of an error reply to its class. A command
// without a reply may have been applied.
func classifyError(err error) error {
	if err == nil {
		return nil
	}
	reply, isReply := rueidis.IsRedisErr(err)
	if !isReply {
		return fmt.Errorf("%w: %w", target.ErrOutcomeUnknown, err)
	}
	switch prefix, _, _ := strings.Cut(reply.Error(), " "); prefix {
	case "TRYAGAIN":
		return target.ErrUnavailable
	case "UNKNOWN":
		return target.ErrOutcomeUnknown
	case "FENCED":
		return target.ErrFenced
	default:
		return err
	}
}

package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

// redisClient sends requests through the Redis protocol. All its handles have one client lease.
type redisClient struct {
	*redis.Client

	leaseMutex sync.Mutex
	lease      any
	// noticeCursor and unacknowledged each belong to one polling goroutine.
	noticeCursor   int64
	unacknowledged []Notice
}

func newRedisClient(address string) *redisClient {
	// A request's Timeout closes its connection. The other timeouts only end a test that is stuck.
	return &redisClient{Client: redis.NewClient(&redis.Options{
		Addr: address, MaxRetries: -1, DialerRetries: 1, PoolSize: 1024, ContextTimeoutEnabled: true, ReadTimeout: 2 * time.Minute,
		IdentitySuffix: "read_timeout=2m", // A node would otherwise refuse the commands that have waited out a long pause.
	})}
}

func (c *redisClient) getLease() (any, error) {
	c.leaseMutex.Lock()
	defer c.leaseMutex.Unlock()
	var err error
	if c.lease == nil {
		c.lease, err = c.Do(context.Background(), "ROAM.LEASE", time.Hour.Milliseconds()).Result()
	}
	return c.lease, err
}

// execute sends requests as one pipeline.
func (c *redisClient) execute(requests []Request) []Reply {
	lease, err := c.getLease()
	if err != nil {
		return repeatReply(Reply{Outcome: unavailable, Error: "no client lease: " + err.Error()}, len(requests))
	}
	if requests[0].Action == scan {
		return []Reply{c.scanKeys(requests[0].Key)}
	}
	ctx, cancel := newContext(requests[0])
	defer cancel()
	pipeline, startedAt := c.Pipeline(), time.Now()
	commands := make([]*redis.Cmd, len(requests))
	for index, request := range requests {
		for _, arguments := range c.buildCommands(request, lease) {
			commands[index] = pipeline.Do(ctx, arguments...)
		}
	}
	_, err = pipeline.Exec(ctx)
	replies := make([]Reply, len(requests))
	for index, request := range requests {
		if commandErr := commands[index].Err(); commandErr != nil || commands[index].Val() == nil {
			replies[index] = newRedisReply(cmp.Or(commandErr, err))
		} else {
			replies[index] = c.parseResult(request, commands[index].Val())
		}
	}
	if len(requests) == 1 {
		replies[0].Elapsed = time.Since(startedAt)
	}
	return replies
}

// buildCommands returns commands of which the last has the reply of request.
func (c *redisClient) buildCommands(request Request, lease any) (commands [][]any) {
	key, milliseconds, cursor := request.Key, request.Duration.Milliseconds(), cmp.Or(request.Cursor, "0")
	var command []any
	appendIf := func(condition bool, arguments ...any) {
		if condition {
			command = append(command, arguments...)
		}
	}
	switch action := request.Action; action {
	case acquire:
		command = []any{"ROAM.ACQUIRE", key}
		appendIf(request.Generation != 0, "GENERATION", request.Generation)
		appendIf(request.IfToken != 0, "IFTOKEN", request.IfToken)
		appendIf(request.AttemptID != 0, "ATTEMPT", request.AttemptID, request.ID)
		appendIf(request.Duration != 0, "GRACE", milliseconds, "ONLOSS", request.ID, "LEASE", lease, "CHANGES")
		if request.Value != 0 {
			return [][]any{{"MULTI"}, command, {"ROAM.ENQUEUE", key, request.Value}, {"EXEC"}}
		}
	case release, abandon, detach:
		command = []any{"ROAM.RELEASE", key, request.Token}
		appendIf(action != release, strings.ToUpper(string(action)))
	case pollNotices:
		command = []any{"ROAM.NOTICES", lease, c.noticeCursor, pollTimeout.Milliseconds()}
	case pollEvents:
		for _, event := range c.unacknowledged {
			commands = append(commands, []any{"ROAM.ACK", event.Key, event.Token, event.Kind})
		}
		command, c.unacknowledged = []any{"ROAM.EVENTS", pollTimeout.Milliseconds()}, nil
	default:
		appendIf(request.Token != 0, "ROAM.FENCED", request.Token)
		appendIf(request.RequestID != "", "ROAM.ONCE", request.RequestID)
		appendIf(action == enqueue, "ROAM.ENQUEUE", key, request.Value)
		appendIf(request.MaxEntries != 0, "MAXLEN", request.MaxEntries, "DROPOLDEST")
		appendIf(action == read, "ROAM.READQUEUE", key, cursor, "WITHCURSORS", "WITHMISSED")
		appendIf(action == trim, "ROAM.TRIMQUEUE", key, cursor)
		appendIf(action == remove, "DEL", key)
		appendIf(action == expire, "PEXPIRE", key, milliseconds)
		appendIf(action == setIdle, "ROAM.SETIDLE", key, milliseconds)
		appendIf(action == lock, "ROAM.LOCK", key, lockName, request.ID, milliseconds)
		appendIf(action == unlock, "ROAM.UNLOCK", key, lockName, request.Cursor)
	}
	return append(commands, command)
}

// parseResult panics if result does not have the documented form.
func (c *redisClient) parseResult(request Request, result any) Reply {
	reply := Reply{Outcome: succeeded}
	elements, _ := result.([]any)
	switch request.Action {
	case acquire:
		if request.Value != 0 {
			result = elements[0]
		}
		reply.Number = uint64(parseNumber(result.(string)))
	case enqueue, trim:
		reply.Number = uint64(result.(int64))
	case lock:
		reply.NextCursor = result.(string)
	case read:
		reply.Number = uint64(elements[0].(int64))
		for _, element := range elements[1].([]any) {
			pair := element.([]any)
			reply.NextCursor = pair[0].(string)
			cursor, err := parseCursor(reply.NextCursor)
			if err != nil {
				return Reply{Outcome: unexpected, Error: err.Error()}
			}
			reply.Entries = append(reply.Entries, Entry{cursor.Sequence(), parseNumber(pair[1].(string))})
		}
	case pollNotices:
		c.noticeCursor, reply.Notices = elements[0].(int64), parseNotices(elements[1].([]any))
	case pollEvents:
		reply.Notices = parseNotices(elements)
		c.unacknowledged = reply.Notices
	}
	return reply
}

func parseNotices(elements []any) (notices []Notice) {
	for _, element := range elements {
		fields := element.([]any)
		notice := Notice{Key: fields[0].(string), Token: uint64(parseNumber(fields[1].(string))), Kind: fields[2].(string)}
		if len(fields) > 3 {
			notice.AcquireID = parseNumber(fields[3].(string))
		}
		notices = append(notices, notice)
	}
	return notices
}

func (c *redisClient) scanKeys(prefix string) Reply {
	const pageSize = 1000
	ctx := context.Background()
	var records []Record
	iterator := c.Scan(ctx, 0, prefix+"*", pageSize).Iterator()
	for key := range iterator.Vals(ctx) {
		records = append(records, Record{Key: key})
	}
	reply := newRedisReply(iterator.Err())
	reply.Records = records
	return reply
}

func newRedisReply(err error) Reply {
	if err == nil || errors.Is(err, redis.Nil) {
		return Reply{Outcome: succeeded}
	}
	reply := Reply{Outcome: noReply, Error: fmt.Sprint(err)}
	if _, isReply := errors.AsType[redis.Error](err); isReply {
		prefix, text, _ := strings.Cut(reply.Error, " ")
		outcomes := map[string]Outcome{"TRYAGAIN": unavailable, "UNKNOWN": unknown, "FENCED": fenced, "QUEUERESET": queueReset, "NOLEASE": unavailable}
		reply.Outcome = cmp.Or(outcomes[prefix], unexpected)
		if prefix == "UNKNOWN" && strings.Contains(text, "request id expired") {
			reply.Outcome = idExpired
		} else if prefix == "ERR" && strings.Contains(text, "request id") {
			reply.Outcome = idReused
		}
	}
	return reply
}

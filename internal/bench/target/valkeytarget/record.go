package valkeytarget

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/redis/rueidis"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/target/peer"
)

// A record is a hash. The current token is part of two field names, so that the
// frequent calls check it with one native command and no Lua:
//
//	t, g     the token and the generation
//	p        the payload
//	l        the lock
//	hTOKEN   empty; HSETEX FXX writes the payload only if this field exists
//	cTOKEN   the count plus countBias; with an old token, HINCRBY creates
//	         a field that nothing reads, and returns less than countBias
const (
	tokenField   = "t"
	payloadField = "p"
	handlePrefix = "h"
	countPrefix  = "c"
	countBias    = 1_000_000_000_000
)

//go:embed record.lua
var functionLibrary string

// record implements target.Record, and with a token target.Handle.
type record struct {
	peer.RemoteHandle
	shard *shard
	key   string
	// token is FencingToken in decimal, or "" for calls by key.
	token string
}

func (r *record) callFunction(ctx context.Context, name string, arguments ...string) (rueidis.RedisMessage, error) {
	return r.shard.writes.Execute(ctx, append([]string{"FCALL", name, "1", r.key}, arguments...))
}

// callFenced calls a function that checks the token and returns an integer.
func (r *record) callFenced(ctx context.Context, name string, arguments ...string) (int64, error) {
	reply, err := r.callFunction(ctx, name, append([]string{r.token}, arguments...)...)
	if err == nil && reply.IsNil() {
		err = target.ErrFenced
	}
	return decodeInteger(reply, err)
}

// acquire takes the optional argument of the function of that name: a payload.
func (r *record) acquire(ctx context.Context, generation uint64, firstWrite ...string) error {
	reply, err := r.callFunction(ctx, "acquire", append([]string{strconv.FormatUint(generation, 10)}, firstWrite...)...)
	if err == nil && reply.IsNil() {
		err = target.ErrStaleGeneration
	}
	fields, err := decodeStrings(reply, err, 3)
	if err != nil {
		return err
	}
	contents, contentsErr := decodeContents(fields[0], fields[1])
	token, tokenErr := strconv.ParseUint(fields[2], 10, 64)
	r.FencingToken, r.Acquired, r.token = token, &contents, fields[2]
	return errors.Join(contentsErr, tokenErr)
}

func (r *record) Read(ctx context.Context) (target.Contents, error) {
	if r.token == "" {
		return r.readByKey(ctx)
	}
	reply, err := r.shard.reads.Execute(ctx, []string{"HMGET", r.key, countPrefix + r.token, payloadField})
	fields, err := decodeStrings(reply, err, 2)
	if err != nil {
		return target.Contents{}, err
	}
	if fields[0] == "" {
		return target.Contents{}, target.ErrFenced
	}
	return decodeContents(fields[0], fields[1])
}

func (r *record) readByKey(ctx context.Context) (target.Contents, error) {
	reply, err := r.shard.reads.Execute(ctx, []string{"HGETALL", r.key})
	if err != nil {
		return target.Contents{}, err
	}
	fields, err := reply.AsStrMap()
	if err != nil {
		return target.Contents{}, fmt.Errorf("%w: %w", target.ErrCorrupt, err)
	}
	token, found := fields[tokenField]
	if !found {
		token = "0"
	}
	biasedCount, found := fields[countPrefix+token]
	if !found {
		return target.Contents{Payload: fields[payloadField]}, nil
	}
	return decodeContents(biasedCount, fields[payloadField])
}

func (r *record) Update(ctx context.Context, payload string) error {
	switch {
	case r.token == "":
		_, err := r.shard.writes.Execute(ctx, []string{"HSET", r.key, payloadField, payload})
		return err
	case !r.shard.settings.useNativeCommands:
		_, err := r.callFenced(ctx, "update", payload)
		return err
	}
	command := []string{"HSETEX", r.key, "FXX", "FIELDS", "2", handlePrefix + r.token, "", payloadField, payload}
	wasSet, err := decodeInteger(r.shard.writes.Execute(ctx, command))
	if err == nil && wasSet == 0 {
		return target.ErrFenced
	}
	return err
}

func (r *record) Increment(ctx context.Context) (int64, error) {
	var biasedCount int64
	var err error
	if r.token == "" || !r.shard.settings.useNativeCommands {
		biasedCount, err = r.callFenced(ctx, "increment")
	} else {
		biasedCount, err = decodeInteger(r.shard.writes.Execute(ctx, []string{"HINCRBY", r.key, countPrefix + r.token, "1"}))
	}
	if err != nil {
		return 0, err
	}
	if biasedCount < countBias {
		// If the removal fails, the field only wastes memory.
		_, _ = r.shard.writes.Execute(ctx, []string{"HDEL", r.key, countPrefix + r.token})
		return 0, target.ErrFenced
	}
	return biasedCount - countBias, nil
}

func (r *record) Lock(ctx context.Context, holder string, timeToLive time.Duration) (string, error) {
	now := peer.GetLockTime()
	lockToken := peer.FormatLock(now.Add(timeToLive), holder)
	if wasTaken, err := r.callFenced(ctx, "lock", lockToken, peer.FormatTime(now)); err != nil || wasTaken == 0 {
		return "", err
	}
	return lockToken, nil
}

func (r *record) Unlock(ctx context.Context, lockToken string) (bool, error) {
	wasHeld, err := r.callFenced(ctx, "unlock", lockToken)
	return wasHeld == 1, err
}

func (r *record) Delete(ctx context.Context) error {
	_, err := r.callFenced(ctx, "delete")
	return err
}

// decodeContents returns ErrFenced for the count field of an old token.
func decodeContents(biasedCount, payload string) (target.Contents, error) {
	count, err := strconv.ParseInt(biasedCount, 10, 64)
	if err != nil {
		return target.Contents{}, fmt.Errorf("%w: count: %w", target.ErrCorrupt, err)
	}
	if count < countBias {
		return target.Contents{}, target.ErrFenced
	}
	return target.Contents{Payload: payload, Count: count - countBias}, nil
}

func decodeInteger(reply rueidis.RedisMessage, err error) (int64, error) {
	if err != nil {
		return 0, err
	}
	return reply.ToInt64()
}

// decodeStrings decodes an array of expectedCount strings. A null element becomes "".
func decodeStrings(reply rueidis.RedisMessage, err error, expectedCount int) ([]string, error) {
	if err != nil {
		return nil, err
	}
	elements, err := reply.AsStrSlice()
	if err == nil && len(elements) != expectedCount {
		return nil, fmt.Errorf("the reply has %d elements, expected %d", len(elements), expectedCount)
	}
	return elements, err
}

package command

import (
	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/record"
)

// sessionCommands are the record commands that Redis does not have.
var sessionCommands = []*command{
	{name: "roam.cas", arity: 4, flags: isWrite, parse: parseCompareAndSwap, reply: replyApplied},
	{name: "roam.hcas", arity: 5, flags: isWrite, parse: parseCompareAndSwapField, reply: replyApplied},
	{name: "roam.setidle", arity: 3, flags: isWrite, parse: parseSetIdleTimeout, reply: replyApplied},
	{name: "roam.getidle", arity: 2, parse: parseConstant(record.GetIdleTimeout()), reply: inMilliseconds.replyTime},
	{name: "roam.lock", arity: 5, flags: isWrite, parse: parseLock, reply: replyLockToken},
	{name: "roam.unlock", arity: 4, flags: isWrite, parse: parseUnlock, reply: replyApplied},
	{name: "roam.getlock", arity: 3, parse: parseGetLock, reply: replyLockState},
	{name: "roam.requirelock", arity: 4, parse: parseRequireLock, reply: replyOK},
}

func parseCompareAndSwap(arguments []string) (record.Operation, error) {
	return record.CompareAndSwap(arguments[0], arguments[1]), nil
}

func parseCompareAndSwapField(arguments []string) (record.Operation, error) {
	return record.CompareAndSwapField(arguments[0], arguments[1], arguments[2]), nil
}

func parseSetIdleTimeout(arguments []string) (record.Operation, error) {
	timeout, err := parseInteger(arguments[0])
	return record.SetIdleTimeout(timeout), err
}

func parseLock(arguments []string) (record.Operation, error) {
	timeToLive, err := inMilliseconds.parsePositive(arguments[2])
	return record.AcquireLock(arguments[0], arguments[1], timeToLive), err
}

func replyLockToken(w *codec.Writer, _ *invocation, result *record.Result) {
	w.WriteOptionalBulk(result.Lock().Token(), result.Applied)
}

func parseUnlock(arguments []string) (record.Operation, error) {
	return record.ReleaseLock(arguments[0], "", arguments[1]), nil
}

func parseGetLock(arguments []string) (record.Operation, error) {
	return record.GetLock(arguments[0]), nil
}

func replyLockState(w *codec.Writer, _ *invocation, result *record.Result) {
	if !result.Found {
		w.WriteNull('*')
		return
	}
	lock := result.Lock()
	w.WriteMapHeader(3)
	w.WriteBulkPair("holder", lock.Holder)
	w.WriteBulkPair("token", lock.Token())
	w.WriteIntegerPair("pttl", result.Number)
}

func parseRequireLock(arguments []string) (record.Operation, error) {
	return record.RequireLock(arguments[0], arguments[1]), nil
}

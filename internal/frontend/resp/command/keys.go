package command

import (
	"errors"
	"math"
	"strings"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/record"
)

var keyCommands = []*command{
	{name: "del", arity: -2, keyStep: 1, flags: isWrite, parse: parseConstant(record.Delete()), reply: replyApplied},
	{name: "unlink", arity: -2, keyStep: 1, flags: isWrite, parse: parseConstant(record.Delete()), reply: replyApplied},
	{name: "exists", arity: -2, keyStep: 1, parse: parseConstant(record.GetType()), reply: replyFoundCount},
	{name: "touch", arity: -2, keyStep: 1, parse: parseConstant(record.GetType()), reply: replyFoundCount},
	{name: "type", arity: 2, parse: parseConstant(record.GetType()), reply: replyType},
	{name: "expire", arity: -3, flags: isWrite, parse: inSeconds.parseExpire, reply: replyApplied},
	{name: "pexpire", arity: -3, flags: isWrite, parse: inMilliseconds.parseExpire, reply: replyApplied},
	{name: "expireat", arity: -3, flags: isWrite, parse: atSeconds.parseExpire, reply: replyApplied},
	{name: "pexpireat", arity: -3, flags: isWrite, parse: atMilliseconds.parseExpire, reply: replyApplied},
	{name: "persist", arity: 2, flags: isWrite, parse: parseConstant(record.Persist()), reply: replyApplied},
	{name: "ttl", arity: 2, parse: parseConstant(record.GetExpiry()), reply: inSeconds.replyTime},
	{name: "pttl", arity: 2, parse: parseConstant(record.GetExpiry()), reply: inMilliseconds.replyTime},
	{name: "expiretime", arity: 2, parse: parseConstant(record.GetExpiry().With(record.AbsoluteTime)), reply: atSeconds.replyTime},
	{name: "pexpiretime", arity: 2, parse: parseConstant(record.GetExpiry().With(record.AbsoluteTime)), reply: atMilliseconds.replyTime},
}

// replyFoundCount counts an existing key as often as the command names it.
func replyFoundCount(w *codec.Writer, invoked *invocation, result *record.Result) {
	if result.Found {
		w.WriteInteger(int64(1 + len(invoked.arguments)))
	} else {
		w.WriteInteger(0)
	}
}

func replyType(w *codec.Writer, _ *invocation, result *record.Result) {
	w.WriteStatus(record.Type(result.Number).String())
}

// errExpiryOutOfRange is replaced by newExpiryError, which names the command.
var errExpiryOutOfRange = errors.New("expiry out of range")

func newExpiryError(name string) error {
	return codec.NewError("ERR invalid expire time in '%s' command", name)
}

// timeUnit is one of the four ways in which Redis expresses an expiry.
type timeUnit struct {
	milliseconds int64
	flags        record.Flags
}

var (
	inSeconds      = timeUnit{milliseconds: 1000}
	inMilliseconds = timeUnit{milliseconds: 1}
	atSeconds      = timeUnit{milliseconds: 1000, flags: record.AbsoluteTime}
	atMilliseconds = timeUnit{milliseconds: 1, flags: record.AbsoluteTime}

	timeUnitsByOption = map[string]timeUnit{"EX": inSeconds, "PX": inMilliseconds, "EXAT": atSeconds, "PXAT": atMilliseconds}
	expireConditions  = map[string]record.Flags{"NX": record.IfAbsent, "XX": record.IfPresent, "GT": record.IfLater, "LT": record.IfEarlier}
)

// parseMilliseconds converts a time in this unit to milliseconds.
func (u timeUnit) parseMilliseconds(argument string) (int64, error) {
	value, err := parseInteger(argument)
	if value > math.MaxInt64/u.milliseconds || value < math.MinInt64/u.milliseconds {
		return 0, errExpiryOutOfRange
	}
	return value * u.milliseconds, err
}

func (u timeUnit) parsePositive(argument string) (int64, error) {
	milliseconds, err := u.parseMilliseconds(argument)
	if err == nil && milliseconds <= 0 {
		err = errExpiryOutOfRange
	}
	return milliseconds, err
}

// parseExpire parses: time [NX | XX | GT | LT]
func (u timeUnit) parseExpire(arguments []string) (record.Operation, error) {
	var conditions record.Flags
	for _, option := range arguments[1:] {
		condition, isKnown := expireConditions[strings.ToUpper(option)]
		if !isKnown {
			return record.Operation{}, codec.NewError("ERR Unsupported option %s", truncateArgument(option))
		}
		conditions |= condition
	}
	milliseconds, err := u.parseMilliseconds(arguments[0])
	switch {
	case conditions&record.IfAbsent != 0 && conditions != record.IfAbsent:
		err = codec.Error("ERR NX and XX, GT or LT options at the same time are not compatible")
	case conditions&record.IfLater != 0 && conditions&record.IfEarlier != 0:
		err = codec.Error("ERR GT and LT options at the same time are not compatible")
	}
	return record.SetExpiry(milliseconds).With(u.flags | conditions), err
}

// replyTime writes a time in this unit, -1 for none, or -2 without a record.
func (u timeUnit) replyTime(w *codec.Writer, _ *invocation, result *record.Result) {
	switch {
	case !result.Found:
		w.WriteInteger(-2)
	case result.Number == 0:
		w.WriteInteger(-1)
	default:
		unit := uint64(u.milliseconds)
		w.WriteInteger(int64((uint64(result.Number) + unit/2) / unit))
	}
}

// expiryOption is the EX, PX, EXAT or PXAT option of SET and GETEX.
type expiryOption struct {
	name, argument string
	unit           timeUnit
}

// acceptOption takes the option and the first of rest, unless the option is unknown,
// lacks its argument or conflicts with an earlier one.
func (e *expiryOption) acceptOption(name string, rest []string) bool {
	unit, isKnown := timeUnitsByOption[name]
	if !isKnown || len(rest) == 0 || (e.name != "" && e.name != name) {
		return false
	}
	*e = expiryOption{name: name, argument: rest[0], unit: unit}
	return true
}

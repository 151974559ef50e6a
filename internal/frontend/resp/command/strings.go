package command

import (
	"math"
	"strings"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/record"
)

var stringCommands = []*command{
	{name: "get", arity: 2, parse: parseConstant(record.Get()), reply: replyOptionalValue},
	{name: "mget", arity: -2, keyStep: 1, parse: parseMultiGet, reply: replyMultiGet},
	{name: "strlen", arity: 2, parse: parseConstant(record.GetLength()), reply: replyNumber},
	{name: "getrange", arity: 4, parse: parseGetRange, reply: replyValue},
	{name: "set", arity: -3, flags: isWrite, parse: parseSet, reply: replySet},
	{name: "setnx", arity: 3, flags: isWrite, parse: parseSetWith(record.IfAbsent), reply: replyApplied},
	{name: "setex", arity: 4, flags: isWrite, parse: parseSetExpiring(inSeconds), reply: replyOK},
	{name: "psetex", arity: 4, flags: isWrite, parse: parseSetExpiring(inMilliseconds), reply: replyOK},
	{name: "mset", arity: -3, keyStep: 2, flags: isWrite, parse: parseSetWith(0), reply: replyOK},
	{name: "msetnx", arity: -3, keyStep: 2, flags: isWrite, parse: parseSetWith(record.IfAbsent), reply: replyApplied},
	{name: "getset", arity: 3, flags: isWrite, parse: parseSetWith(record.ReturnPrevious), reply: replyOptionalValue},
	{name: "getdel", arity: 2, flags: isWrite, parse: parseConstant(record.Delete().With(record.ReturnPrevious)), reply: replyOptionalValue},
	{name: "getex", arity: -2, flags: isWrite, parse: parseGetExpiring, reply: replyOptionalValue},
	{name: "delifeq", arity: 3, flags: isWrite, parse: parseDeleteIfEqual, reply: replyApplied},
	{name: "append", arity: 3, flags: isWrite, parse: parseAppend, reply: replyNumber},
	{name: "setrange", arity: 4, flags: isWrite, parse: parseSetRange, reply: replyNumber},
	{name: "incr", arity: 2, flags: isWrite, parse: parseConstant(record.Increment(1)), reply: replyNumber},
	{name: "decr", arity: 2, flags: isWrite, parse: parseConstant(record.Increment(-1)), reply: replyNumber},
	{name: "incrby", arity: 3, flags: isWrite, parse: parseIncrement, reply: replyNumber},
	{name: "decrby", arity: 3, flags: isWrite, parse: parseDecrement, reply: replyNumber},
	{name: "incrbyfloat", arity: 3, flags: isWrite, parse: parseIncrementFloat, reply: replyValue},
}

func parseMultiGet(repeatedKeys []string) (record.Operation, error) {
	return record.ReadString(len(repeatedKeys)), nil
}

func replyMultiGet(w *codec.Writer, invoked *invocation, result *record.Result) {
	value, repeatCount := result.Record().Value(), len(invoked.arguments)
	w.WriteArrayHeader(1 + repeatCount)
	for range 1 + repeatCount {
		w.WriteOptionalBulk(value, result.Record().Type() == record.TypeString)
	}
}

func parseGetRange(arguments []string) (record.Operation, error) {
	start, err := parseInteger(arguments[0])
	if err != nil {
		return record.Operation{}, err
	}
	end, err := parseInteger(arguments[1])
	return record.GetRange(start, end), err
}

// parseSet parses: value [NX | XX | IFEQ expected] [GET] [EX | PX | EXAT | PXAT time | KEEPTTL]
func parseSet(arguments []string) (operation record.Operation, err error) {
	operation = record.Set(arguments[0], 0)
	var expiry expiryOption
	for rest := arguments[1:]; len(rest) > 0; rest = rest[1:] {
		switch option := strings.ToUpper(rest[0]); {
		case option == "NX" && operation.Flags&(record.IfPresent|record.IfEqual) == 0:
			operation.Flags |= record.IfAbsent
		case option == "XX" && operation.Flags&(record.IfAbsent|record.IfEqual) == 0:
			operation.Flags |= record.IfPresent
		case option == "IFEQ" && operation.Flags&(record.IfAbsent|record.IfPresent|record.IfEqual) == 0 && len(rest) > 1:
			operation.Flags |= record.IfEqual
			operation.Expected, rest = rest[1], rest[1:]
		case option == "GET":
			operation.Flags |= record.ReturnPrevious
		case option == "KEEPTTL" && expiry.name == "":
			operation.Flags |= record.KeepExpiry
		case operation.Flags&record.KeepExpiry == 0 && expiry.acceptOption(option, rest[1:]):
			rest = rest[1:]
		default:
			return operation, errSyntax
		}
	}
	if expiry.name != "" {
		operation.Flags |= expiry.unit.flags
		operation.Number, err = expiry.unit.parsePositive(expiry.argument)
	}
	return operation, err
}

func replySet(w *codec.Writer, invoked *invocation, result *record.Result) {
	switch {
	case invoked.operation.Flags&record.ReturnPrevious != 0:
		w.WriteOptionalBulk(result.Value, result.Found)
	case result.Applied:
		w.WriteOK()
	default:
		w.WriteNull('$')
	}
}

// parseSetWith returns the parser of a command that takes one value. MSET and
// MSETNX can repeat their key, and the last value wins.
func parseSetWith(flags record.Flags) func([]string) (record.Operation, error) {
	return func(arguments []string) (record.Operation, error) {
		return record.Set(arguments[len(arguments)-1], 0).With(flags), nil
	}
}

func parseSetExpiring(unit timeUnit) func([]string) (record.Operation, error) {
	return func(arguments []string) (record.Operation, error) {
		timeToLive, err := unit.parsePositive(arguments[0])
		return record.Set(arguments[1], timeToLive), err
	}
}

// parseGetExpiring parses: [EX | PX | EXAT | PXAT time | PERSIST]
func parseGetExpiring(arguments []string) (record.Operation, error) {
	operation := record.Get()
	var expiry expiryOption
	for rest := arguments; len(rest) > 0; rest = rest[1:] {
		switch option := strings.ToUpper(rest[0]); {
		case option == "PERSIST" && expiry.name == "":
			operation = record.Persist().With(record.ReturnPrevious)
		case operation.Kind != record.KindPersist && expiry.acceptOption(option, rest[1:]):
			rest = rest[1:]
		default:
			return operation, errSyntax
		}
	}
	if expiry.name == "" {
		return operation, nil
	}
	milliseconds, err := expiry.unit.parsePositive(expiry.argument)
	return record.SetExpiry(milliseconds).With(expiry.unit.flags | record.ReturnPrevious), err
}

func parseDeleteIfEqual(arguments []string) (record.Operation, error) {
	operation := record.Delete().With(record.IfEqual)
	operation.Expected = arguments[0]
	return operation, nil
}

func parseAppend(arguments []string) (record.Operation, error) {
	return record.Append(arguments[0]), nil
}

func parseSetRange(arguments []string) (record.Operation, error) {
	offset, err := parseInteger(arguments[0])
	if offset < 0 {
		err = codec.Error("ERR offset is out of range")
	}
	return record.SetRange(offset, arguments[1]), err
}

func parseIncrement(arguments []string) (record.Operation, error) {
	delta, err := parseInteger(arguments[0])
	return record.Increment(delta), err
}

func parseDecrement(arguments []string) (record.Operation, error) {
	delta, err := parseInteger(arguments[0])
	if delta == math.MinInt64 {
		err = codec.Error("ERR decrement would overflow")
	}
	return record.Increment(-delta), err
}

func parseIncrementFloat(arguments []string) (record.Operation, error) {
	return record.IncrementFloat(arguments[0]), nil
}

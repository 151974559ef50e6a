package roamkv

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// Option modifies one operation on a record.
type Option struct {
	requestID string
	// hasZeroRequestID refuses a write, which would otherwise run without an id.
	hasZeroRequestID bool
	confirmRead      bool
	locks            *lockList
}

// lockList is an immutable list. A slice would make options incomparable.
type lockList struct {
	lock Lock
	next *lockList
}

// WithRequestID applies a write at most once. For at least 30 seconds, a repeat with
// the same id and key, on any node, returns the first result. An outage of the record
// starts that time again.
//
// A later repeat returns the first result, or else [ErrRequestIDExpired].
//
// Take a new id from [Node.NewRequestID] for each intended write: another
// operation under it fails with [ErrRequestIDReused]. Get ignores it. A record keeps
// 4 MiB of ids and results, enough for 3,000 increments a second, and then refuses
// new ids with ErrUnavailable until the oldest expire, which none does during an outage.
func WithRequestID(id RequestID) Option {
	return Option{requestID: id.text, hasZeroRequestID: id == RequestID{}}
}

// WithConfirmedRead makes a read confirm its ownership with the record's
// replicas even with [Config.LeaseReads], as every read does by default. That costs
// a round trip, and makes the answer independent of all clocks.
func WithConfirmedRead() Option { return Option{confirmRead: true} }

// WithLock makes an operation fail with [ErrLockNotHeld] unless lock, which
// belongs to the same record, is still held. With several, all must be.
func WithLock(lock Lock) Option { return Option{locks: &lockList{lock: lock}} }

func mergeOptions(options []Option) (merged Option) {
	for _, option := range options {
		merged.requestID = cmp.Or(option.requestID, merged.requestID)
		merged.hasZeroRequestID = merged.hasZeroRequestID || option.hasZeroRequestID
		if option.locks != nil {
			merged.locks = &lockList{option.locks.lock, merged.locks}
		}
		merged.confirmRead = merged.confirmRead || option.confirmRead
	}
	return merged
}

// AcquireOption modifies [Node.Acquire] and [Node.AcquireAndApply]. The zero value does nothing.
type AcquireOption struct {
	kind acquireOptionKind
	// The arguments of the option, as far as it has them.
	number uint64
	text   string
	// callback is a pointer, so that options are comparable.
	callback *func(*Handle)
}

type acquireOptionKind uint8

const (
	generationOption acquireOptionKind = iota + 1
	tokenOption
	attemptOption
	requestIDOption
	gracePeriodOption
	holderLossOption
	expiryOption
	onChangeOption
	onLostOption
)

// WithGeneration makes Acquire fail with [ErrStaleGeneration] if the record
// was acquired with a higher generation. Pass a number that rises with each
// connection of the device, so that a delayed older reconnect cannot take the
// session from a newer one. Zero means no generation.
func WithGeneration(generation uint64) AcquireOption {
	return AcquireOption{kind: generationOption, number: generation}
}

// IfToken makes Acquire fail with [ErrFenced] unless token is the record's latest
// and has not ended. The current holder is then undisturbed. Use it to continue a
// session on another node without taking it from a device that has reconnected.
//
// A token outlasts a crash, Drain or Close of its node by [Config.GracePeriod], which
// starts again after an outage of the cluster.
// After [ErrOutcomeUnknown] it may have been replaced; see [WithAttempt].
func IfToken(token uint64) AcquireOption { return AcquireOption{kind: tokenOption, number: token} }

// WithAttempt makes an Acquire with [IfToken] safe to retry, on any node. A retry
// with the same token and clientID and a higher attemptNumber replaces the handle
// of an earlier attempt, and a delayed earlier attempt fails. A repeat of the attempt
// that succeeded gets [ErrOutcomeUnknown]. clientID names the caller in 1 to 128 bytes.
func WithAttempt(clientID string, attemptNumber uint64) AcquireOption {
	return AcquireOption{kind: attemptOption, text: clientID, number: attemptNumber}
}

// WithAcquireRequestID is [WithRequestID] for the changes of [Node.AcquireAndApply].
// A repeat acquires the record again, applies nothing, and returns the record as it was
// before the first call. That lacks any later writes, so [OnChange] runs. If the acquire
// is refused, the repeat returns [ErrAlreadyApplied]. Acquire ignores the option.
func WithAcquireRequestID(id RequestID) AcquireOption {
	return AcquireOption{kind: requestIDOption, text: id.text}
}

// WithGracePeriod sets for how long the token outlasts its handle after a crash, an absence
// of its node or [Handle.Detach], in place of [Config.GracePeriod]. It must be positive. A
// pause of the node that is longer than either period ends the handle.
func WithGracePeriod(period time.Duration) AcquireOption {
	return AcquireOption{kind: gracePeriodOption, number: uint64(period)}
}

// WithHolderLossEvent asks for a [HolderLost] event, which carries data of up to 4,096
// bytes, such as a device's last will. See [Node.HandleEvents].
func WithHolderLossEvent(data string) AcquireOption {
	return AcquireOption{kind: holderLossOption, text: data}
}

// WithExpiryEvent asks for one [RecordExpired] event, at the record's next expiry, even
// after the handle has ended. The next acquire replaces the request.
// A record without contents or a session remembers it for 10 minutes.
func WithExpiryEvent() AcquireOption { return AcquireOption{kind: expiryOption} }

var errInvalidAttempt = errors.New("WithAttempt requires IfToken and a clientID that is not empty")

func applyAcquireOptions(acquire *owner.Acquire, bound *callbacks, options []AcquireOption) error {
	condition, hasAttempt := &acquire.Condition, false
	for _, option := range options {
		switch option.kind {
		case generationOption:
			acquire.Generation = cmp.Or(option.number, acquire.Generation)
		case tokenOption:
			if condition.Token = option.number; condition.Token == 0 {
				return owner.ErrZeroToken
			}
		case attemptOption:
			condition.ClientID, condition.Attempt, hasAttempt = option.text, option.number, true
		case requestIDOption:
			if len(acquire.Operations) == 0 {
				continue
			}
			if acquire.RequestID = option.text; option.text == "" {
				return errZeroRequestID
			}
		case gracePeriodOption:
			if acquire.Options.GracePeriod = time.Duration(option.number); acquire.Options.GracePeriod <= 0 {
				return fmt.Errorf("WithGracePeriod requires a positive period, not %v", acquire.Options.GracePeriod)
			}
		case holderLossOption:
			acquire.Options.ReportsLoss, acquire.Options.LossData = true, option.text
		case expiryOption:
			acquire.Options.ReportsExpiry = true
		case onChangeOption:
			bound.onChange = chainCallbacks(bound.onChange, *option.callback)
		case onLostOption:
			bound.onLost = chainCallbacks(bound.onLost, *option.callback)
		}
	}
	if hasAttempt && (condition.Token == 0 || condition.ClientID == "") {
		return errInvalidAttempt
	}
	return nil
}

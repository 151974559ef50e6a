// Package call describes one client call independently of the interface that
// carries it.
package call

import "time"

// Every record is a map with one integer field, and has at most one lock.
const (
	FieldName = "value"
	LockName  = "lock"
)

// Action is the operation that a Request asks for.
type Action string

// The actions. Update increments through a closure where the interface has them.
// AcquireAndApply, which only the Go interface has, sets the field to Value and
// increments it, so that a partial result differs from the whole.
const (
	Get            Action = "get"
	Set            Action = "set"
	Increment      Action = "increment"
	Update         Action = "update"
	CompareAndSwap Action = "cas"
	Delete         Action = "delete"
	Expire         Action = "expire"
	Lock           Action = "lock"
	Unlock         Action = "unlock"
	Acquire        Action = "acquire"
	Release        Action = "release"

	AcquireAndApply Action = "acquire and apply"
)

// IsAcquire reports whether the action returns a handle.
func (a Action) IsAcquire() bool { return a == Acquire || a == AcquireAndApply }

// Outcome is success or an error class.
type Outcome string

// The outcomes. Fenced includes a stale generation. Invalid is any error
// outside the classes, which no request of the suite may cause.
const (
	Succeeded   Outcome = "ok"
	Unavailable Outcome = "unavailable"
	Unknown     Outcome = "unknown"
	Fenced      Outcome = "fenced"
	Invalid     Outcome = "invalid"
)

// Request is the input of a call.
type Request struct {
	Action Action
	Key    string
	// Token selects a handle of the called node. If 0, the call is by key.
	Token      uint64 `json:",omitempty"`
	RequestID  string `json:",omitempty"`
	Generation uint64 `json:",omitempty"`
	// IfToken, if not 0, makes an acquire conditional.
	IfToken uint64 `json:",omitempty"`
	// Value is what Set and CompareAndSwap write, and names the holder of a Lock.
	Value int64 `json:",omitempty"`
	// PaddingID, if not 0, makes Set also write that padding.
	PaddingID  int64         `json:",omitempty"`
	Expected   int64         `json:",omitempty"`
	LockToken  string        `json:",omitempty"`
	TimeToLive time.Duration `json:",omitempty"`
}

// Reply is the output of a call.
type Reply struct {
	Outcome Outcome
	// Value is the field after Get, Increment or Update, or before AcquireAndApply.
	// It is 0 if the field is absent.
	Value int64 `json:",omitempty"`
	// PaddingID is that of the padding that Get or AcquireAndApply found, or 0.
	PaddingID int64 `json:",omitempty"`
	// IsApplied is the result of CompareAndSwap, Delete, Expire, Lock and Unlock.
	IsApplied bool   `json:",omitempty"`
	Token     uint64 `json:",omitempty"`
	LockToken string `json:",omitempty"`
	Error     string `json:",omitempty"`
}

// IsRetryable reports whether the call neither succeeded nor failed permanently.
func (r Reply) IsRetryable() bool { return r.Outcome == Unavailable || r.Outcome == Unknown }

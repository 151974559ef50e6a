package conn

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// MaxPooledBytes bounds each buffer that a pooled call keeps.
const MaxPooledBytes = 16 << 10

// Command is the command that a call belongs to. The connection calls it under its mutex.
type Command interface {
	// WriteReply or WriteFailure writes to the connection's Output, once all earlier replies are there.
	WriteReply()
	WriteFailure(err error)
	// Recycle follows either, and is the connection's last use of the call.
	Recycle()
	// WouldApplyTwice reports whether the client may resend the command by itself, and a record would then change again.
	WouldApplyTwice() bool
	// DescribeWrite passes everything that identifies such a command to hash.
	DescribeWrite(hash *maphash.Hash)
}

// Call is a command in progress, whose reply later replies must wait for.
type Call struct {
	// Request is what SubmitCall starts.
	Request node.Request
	// Execute is the payload of Request, unless the command replaces that.
	Execute node.Execute
	// Size is the memory of the command. The connection adds that of its results and of following.
	Size int

	command     Command
	isSubmitted bool
	isCancelled bool
	// isWaiting marks a command that waits for notices, events or departures.
	isWaiting bool
	isDone    atomic.Bool
	wake      wakeup.Signal
	usage     *usage
	// queryErr is the final error of a call whose request has failed, after FindAppliedChanges or instead of a repeat.
	queryErr  error
	startedAt time.Time
	summary   CommandSummary
	stages    clientapi.StageTimer
	// commandIndex precedes the reply if the connection numbers its replies.
	commandIndex int64

	next *Call
	// following holds the replies between this call and the next.
	following codec.Writer
	// resultBytes is the size of the results of a call that is done.
	resultBytes int
	// maxResultBytes is what the call adds to the budget's awaitedBytes until it is done.
	maxResultBytes int
	// isResultRequired marks a call that may return a value and is not a pure read.
	isResultRequired bool
	// Until it is done, such a call adds reservedBytes to those of the budget, or prepaidBytes to its usedBytes.
	reservedBytes int64
	prepaidBytes  int
}

// InitCall prepares a call that is new or was reset.
func (c *Conn) InitCall(pending *Call, command Command) {
	if pending.Request.Done == nil {
		pending.Request.Done = func(*node.Request) { pending.markDone() }
	}
	pending.Request.Payload, pending.summary = &pending.Execute, c.Running
	pending.command, pending.wake, pending.usage, pending.commandIndex = command, c.wake, c.usage, c.numbering.commandIndex
	pending.following.IsRESP3, pending.following.ReportRetryReason = c.Output.IsRESP3, c.Output.ReportRetryReason
}

// markDone runs under the node's lock. The call may be reused once it is done.
func (pending *Call) markDone() {
	if pending.isSubmitted {
		pending.chargeResults()
	}
	wake, usage := pending.wake, pending.usage
	if pending.isDone.Store(true); usage.needsWakeup() {
		wake.Raise()
	}
}

// ResetForReuse keeps only the call's small buffers. It fails if the node may still
// refer to the request, as after a failure or a cancellation.
func (pending *Call) ResetForReuse() (isReusable bool) {
	request, execute := &pending.Request, &pending.Execute
	if request.Err != nil || pending.isCancelled {
		return false
	}
	clear(execute.Operations)
	clear(execute.Results)
	pending.following.ResetBuffer(MaxPooledBytes)
	*pending = Call{
		Request:   node.Request{Done: request.Done},
		Execute:   node.Execute{Step: node.Step{Operations: execute.Operations[:0], Results: execute.Results[:0]}},
		following: pending.following,
	}
	return true
}

// QueueReply queues a call without a request, so that its reply is written in its turn.
func (c *Conn) QueueReply(pending *Call) {
	c.pipeline.pushCall(pending)
	pending.markDone()
}

// backgroundCall is a call that waits for a function instead of a request.
type backgroundCall struct {
	Call
	output      *codec.Writer
	writeResult func(*codec.Writer)
	// releaseMemory, if not nil, follows the reply.
	releaseMemory func()
}

func (b *backgroundCall) WriteReply()               { b.writeResult(b.output) }
func (b *backgroundCall) WriteFailure(err error)    { b.output.WriteError(err) }
func (*backgroundCall) WouldApplyTwice() bool       { return false }
func (*backgroundCall) DescribeWrite(*maphash.Hash) {}

func (b *backgroundCall) Recycle() {
	if b.releaseMemory != nil {
		b.releaseMemory()
	}
}

// runInBackground queues the reply of a slow function, which returns how to
// write that reply.
func (c *Conn) runInBackground(pending *backgroundCall, run func() (func(*codec.Writer), error)) {
	pending.output = &c.Output
	c.InitCall(&pending.Call, pending)
	c.pipeline.pushCall(&pending.Call)
	go func() {
		pending.writeResult, pending.Request.Err = run()
		pending.markDone()
	}()
}

package command

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
)

// call is a call with the commands whose results its request returns.
type call struct {
	conn.Call
	client *client
	// respond writes the reply of a call that has not failed.
	respond     func(*client, *call)
	invocations []invocation
	arguments   codec.ArgumentBuffer
	// acquisition is set for a ROAM.ACQUIRE whose handle must be tracked.
	acquisition *acquisition
	// errorCount, if not 0, makes the reply to a failure an array with that many copies of the error.
	errorCount int
}

var callPool = sync.Pool{New: func() any { return new(call) }}

func (c *client) newCall(respond func(*client, *call)) *call {
	pending := callPool.Get().(*call)
	pending.client, pending.respond = c, respond
	c.InitCall(&pending.Call, pending)
	return pending
}

func (pending *call) WriteReply() { pending.respond(pending.client, pending) }

func (pending *call) WriteFailure(err error) {
	pending.client.Output.WriteErrors(err, pending.errorCount)
}

// Recycle pools the call with its small buffers.
func (pending *call) Recycle() {
	if len(pending.invocations) > 1 || codec.MeasureArguments(pending.arguments.Arguments) > conn.MaxPooledBytes || !pending.ResetForReuse() {
		return
	}
	clear(pending.invocations)
	pending.client, pending.respond, pending.invocations, pending.acquisition, pending.errorCount = nil, nil, pending.invocations[:0], nil, 0
	callPool.Put(pending)
}

func (pending *call) WouldApplyTwice() bool {
	return pending.Request.GetRequestID() == "" &&
		slices.ContainsFunc(pending.invocations, func(queued invocation) bool { return queued.command.parse != nil && queued.command.hasFlag(isWrite) })
}

func (pending *call) DescribeWrite(hash *maphash.Hash) {
	maphash.WriteComparable(hash, pending.Request.GetToken())
	maphash.WriteComparable(hash, pending.Request.Key)
	for index := range pending.invocations {
		maphash.WriteComparable(hash, pending.invocations[index].command.name)
		for _, argument := range pending.invocations[index].arguments {
			maphash.WriteComparable(hash, argument)
		}
	}
}

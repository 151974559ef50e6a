package conn

import "github.com/roamkv/roamkv/internal/frontend/resp/codec"

// replyNumbering is the state of a connection whose replies do not wait for those of earlier commands.
// Each is then an array of its command's index and the usual reply.
type replyNumbering struct {
	isEnabled bool
	// commandIndex is the index of the command that is running, or else of the next one.
	commandIndex int64
	// immediate has the reply of the running command, unless that has queued a call. It is not
	// written to Output, to which the responder may add other replies while the command waits.
	immediate   codec.Writer
	isCapturing bool
}

// SetUnordered starts or stops the numbering of replies, from the next command on.
func (c *Conn) SetUnordered(isUnordered bool) {
	c.WaitUntilIdle()
	if c.numbering.isEnabled = isUnordered; !isUnordered {
		c.numbering.commandIndex = 0
	}
}

// runNumbered runs one command, which either writes its reply or queues a call.
func (c *Conn) runNumbered(run func()) {
	numbering := &c.numbering
	if !numbering.isEnabled {
		run()
		return
	}
	index, reply := numbering.commandIndex, &numbering.immediate
	reply.IsRESP3, reply.ReportRetryReason = c.Output.IsRESP3, c.Output.ReportRetryReason
	numbering.isCapturing = true
	run()
	if numbering.isCapturing = false; numbering.isEnabled {
		numbering.commandIndex++
	}
	if len(reply.Buffer) > 0 {
		c.writeReplyIndex(index)
		c.Output.Buffer = append(c.Output.Buffer, reply.Buffer...)
		reply.ResetBuffer(initialBufferBytes)
	}
}

func (c *Conn) writeReplyIndex(index int64) {
	c.Output.WriteArrayHeader(2)
	c.Output.WriteInteger(index)
}

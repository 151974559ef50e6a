package conn

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// CommandSummary is what the slow log keeps of a command besides its key. It has no argument, which might be a value or a password.
type CommandSummary struct {
	Name string
	// ArgumentCount includes the key, but not the name.
	ArgumentCount int
	// BarrierWait is the time that the command waited for the read barrier, before it started any call.
	BarrierWait time.Duration
}

// SlowCommand is a command that has reached Config.SlowLogThreshold.
type SlowCommand struct {
	CommandSummary
	Key               string
	HasKey, HasFailed bool
	EndedAt           time.Time
	Duration          time.Duration
	// Stages is zero unless the command submitted a request.
	Stages [clientapi.StageCount]time.Duration
}

func (c *Conn) reportIfSlow(done *Call, now time.Time) {
	duration := now.Sub(done.startedAt) + done.summary.BarrierWait
	if duration < c.server.config.SlowLogThreshold || done.isWaiting {
		return
	}
	if done.Request.Stages != nil {
		done.stages.EndCall(c.server.node.ReadMonotonicTime())
	}
	c.handler.RecordSlowCommand(SlowCommand{
		CommandSummary: done.summary, Key: done.Request.Key, HasKey: done.isSubmitted, HasFailed: done.Request.Err != nil,
		EndedAt: now, Duration: duration, Stages: done.stages.Durations,
	})
}

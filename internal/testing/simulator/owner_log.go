package simulator

import (
	"math/rand/v2"
	"time"

	"github.com/roamkv/roamkv/internal/protocol/core"
)

// This file does the I/O of owner logs for a process.

func (p *process) sendLogBatch() {
	if delay := p.core.SendLogBatch(); delay > 0 && !p.isBatchTimerArmed {
		p.isBatchTimerArmed = true
		p.cluster.schedule(delay, func() { p.runStep(func() { p.isBatchTimerArmed = false }) })
	}
	p.cluster.appends.recordAppends(p)
}

// sendOverdueLogBatch gives a batch whose timer is late, as after a pause, a step of its own.
// The rules would otherwise take it for an effect of the next step's input.
func (p *process) sendOverdueLogBatch() {
	if p.isBatchTimerArmed {
		if p.sendLogBatch(); len(p.step.sent) > 0 {
			p.finishStep()
		}
	}
}

// startHolderWrite makes a write durable some time before the process learns of it, so a
// crash can keep a write that was not acknowledged. So can a failure.
func (p *process) startHolderWrite() {
	if hasData, _ := p.core.HasHolderWrite(); !hasData || p.isWritingHolderLog {
		return
	}
	p.isWritingHolderLog, p.disk.holderWrite = true, new(p.core.TakeHolderWrite())
	halfTime := p.drawSyncTime() / 2
	var err error
	coveredStep := p.step.index
	finish := func() {
		if p.isWritingHolderLog = false; err == nil {
			p.syncedHolderStep = coveredStep
		}
		p.core.FinishHolderWrite(err)
	}
	p.cluster.schedule(halfTime, func() {
		p.runBehind(&p.syncStall, func() {
			if p.isStoreFull {
				err, halfTime = errDisk, tickInterval
			}
			if err == nil || p.cluster.drawChance(0.5) {
				p.disk.finishHolderWrite()
			}
			p.cluster.schedule(halfTime, func() { p.runStep(finish) })
		})
	})
}

// persistHolderWrites is for a crash that keeps all unsynced data.
func (p *process) persistHolderWrites() {
	if p.disk.holderWrite != nil {
		p.disk.finishHolderWrite()
	}
	if hasData, _ := p.core.HasHolderWrite(); hasData {
		p.disk.holderWrite = new(p.core.TakeHolderWrite())
		p.disk.finishHolderWrite()
	}
}

// shrinkLogTimeouts is the part of shrinkTimeouts for owner logs.
func shrinkLogTimeouts(config *core.Config, lease time.Duration) {
	logs := &config.OwnerLog
	logs.MaxTimeout, logs.RetryInterval, logs.FlushInterval, logs.PurgeInterval = lease/2, lease/8, lease/2, lease
	config.Commit.OverlapTimeout = 0
}

// drawLogLimits gives most clusters of three or more nodes owner logs.
func drawLogLimits(config *core.Config, random *rand.Rand) {
	placement, logs := &config.Membership.Placement, &config.OwnerLog
	placement.MinLogMemberCount = drawOne(random, placement.MinLogMemberCount, placement.MinLogMemberCount, 1, 3, 3, 5)
	logs.FlushInterval = drawOne(random, logs.FlushInterval, logs.FlushInterval/8, 4*logs.FlushInterval)
	config.Commit.FlushGroupSize = drawOne(random, config.Commit.FlushGroupSize, config.Commit.FlushGroupSize, 2)
	logs.MaxLogBytes = drawOne(random, logs.MaxLogBytes, 16<<10, 2<<10)
	logs.MinFileBytes = min(logs.MinFileBytes, logs.MaxLogBytes/4)
	config.Commit.MaxRecordBytes = drawOne(random, config.Commit.MaxRecordBytes, config.Commit.MaxRecordBytes, 1<<10)
	logs.MaxMessageBytes = drawOne(random, logs.MaxMessageBytes, 64)
	config.Commit.OverlapTimeout = drawOne(random, 0, 0, logs.RetryInterval)
	logs.SyncMarkInterval = drawOne(random, logs.SyncMarkInterval, 4*logs.MaxTimeout)
}

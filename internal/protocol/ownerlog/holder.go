package ownerlog

import (
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// HolderStatus is what the rest of a node needs to know of its Holder. It is immutable.
type HolderStatus struct {
	// StoredIncarnation is the newest incarnation that is durable on this disk.
	StoredIncarnation clustermap.Incarnation
	// SyncMark is the highest of StoredIncarnation that is durable.
	SyncMark uint64
	Tails    []Tail
	// Missing is clustermap.LogReport.Missing.
	Missing []clustermap.LogID
	// HasDoubtfulCopy is set while a log names an earlier process of this node, and the
	// node has not made its copy complete. Another holder's disk must not fail meanwhile.
	HasDoubtfulCopy bool
}

// Holder keeps a node's copies of logs in memory, and writes them to one file (L3, L8).
type Holder struct {
	config Config
	name   string
	host   Host
	// clusterMap is nil before the first map, and self is 0 while the node is no member.
	clusterMap *clustermap.Map
	self       clustermap.Incarnation
	// process is the id of this process (H14), or 0 before its first join.
	process clustermap.Incarnation
	// storedIncarnations has those of this disk that a log names or may yet name.
	storedIncarnations []clustermap.Incarnation
	// syncMarks has the highest mark of each of them.
	syncMarks      map[clustermap.Incarnation]uint64
	nextSyncMarkAt time.Duration
	copies         []*logCopy
	file           fileState
	status         *HolderStatus
	// reply is reused, because a message passed to Send escapes.
	reply AppendReply
}

// NewHolder returns the Holder of the named node. storedWrites has the data of the
// writes that its file held when it was opened, from the last snapshot on.
func NewHolder(config Config, name string, host Host, storedWrites [][]byte) (*Holder, error) {
	h := &Holder{config: config, name: name, host: host, status: new(HolderStatus), syncMarks: map[clustermap.Incarnation]uint64{}}
	return h, h.replayWrites(storedWrites)
}

// GetStatus returns a new value only after a change.
func (h *Holder) GetStatus() *HolderStatus { return h.status }

func (h *Holder) findCopy(id clustermap.LogID) *logCopy {
	for _, held := range h.copies {
		if held.id == id {
			return held
		}
	}
	return nil
}

// ensureCopy returns the copy of a log, which it creates as Missing.
func (h *Holder) ensureCopy(id clustermap.LogID) *logCopy {
	held := h.findCopy(id)
	if held == nil {
		held = &logCopy{id: id}
		h.copies = append(h.copies, held)
	}
	return held
}

// InstallMap ends the appends of expelled owners, and those to an earlier incarnation.
// self is 0 while the node is no member, and before it exits.
func (h *Holder) InstallMap(clusterMap *clustermap.Map, self clustermap.Incarnation) {
	h.clusterMap, h.self = clusterMap, self
	if self != 0 {
		h.process = clusterMap.FindMember(self).GetProcess()
	}
	if h.process == 0 {
		return // Until the first join, the map may be older than the file.
	}
	h.copies = slices.DeleteFunc(h.copies, func(held *logCopy) bool { return clusterMap.FindLog(held.id) == nil })
	named := []clustermap.Incarnation{self}
	for index := range clusterMap.Logs {
		log := &clusterMap.Logs[index]
		if holder := log.FindHolder(h.name); holder != nil {
			named = append(named, holder.Incarnation)
			h.updateCopy(h.ensureCopy(log.ID), holder, clusterMap.IsSealed(log))
		}
	}
	if self != 0 {
		h.storedIncarnations = slices.DeleteFunc(h.storedIncarnations, func(stored clustermap.Incarnation) bool { return !slices.Contains(named, stored) })
		maps.DeleteFunc(h.syncMarks, func(stored clustermap.Incarnation, _ uint64) bool { return !slices.Contains(named, stored) })
		if clusterMap.MayHaveLogs() && !slices.Contains(h.storedIncarnations, self) {
			h.storeRecord(&fileRecord{Kind: incarnationRecord, Incarnation: self})
		}
	}
	h.advanceMerges()
	h.updateStatus()
}

// updateCopy sets the state of a copy whose log names holder on this node.
func (h *Holder) updateCopy(held *logCopy, holder *clustermap.Replica, isSealed bool) {
	switch {
	case held.state == Complete:
	case holder.Incarnation == h.self && !isSealed:
		held.state = Open
	case holder.Process == h.process:
		// This process has seen every append that the node accepted.
		h.storeRecord(&fileRecord{Kind: sealRecord, Append: Append{Log: held.id}})
	case slices.Contains(h.storedIncarnations, holder.Incarnation) && h.syncMarks[holder.Incarnation] >= holder.SyncMark:
		held.state = Incomplete
	}
}

// Receive handles a message of a holder kind, from a member and for this incarnation.
func (h *Holder) Receive(from clustermap.Incarnation, message wire.Message) {
	switch message := message.(type) {
	case *Append:
		h.handleAppend(message)
	case *CopyRequest:
		h.handleCopyRequest(from, message)
	case *CopyReply:
		h.handleCopyReply(from, message)
	}
}

// handleAppend checks and stores a batch in one step, so that a map ends all commits (L3).
func (h *Holder) handleAppend(message *Append) {
	held := h.findCopy(message.Log)
	if held == nil || held.state != Open || h.file.hasFailed || len(h.file.queued) > h.config.MaxLogBytes {
		return
	}
	h.storeRecord(&fileRecord{Kind: batchRecord, Append: *message})
	held.queued.SyncedStart = held.start
	// L7: the batch may repeat synced entries of a closed log, which its commit allows to be removed.
	if h.clusterMap.Settings.MemoryDurability && len(h.clusterMap.ListLogs(held.id.Owner)) == 1 {
		h.reply = AppendReply{Log: held.id, Positions: append(h.reply.Positions[:0], message.Batch.Position), SyncedStart: held.syncedStart}
		h.host.Send(held.id.Owner, wire.DataLane, &h.reply)
		return
	}
	held.queued.Positions = append(held.queued.Positions, message.Batch.Position)
	held.appendedAt = h.host.Now().Monotonic
	h.scheduleWrite(held.appendedAt)
}

// scheduleWrite lets the write of an append wait for those of the other logs that are in use, so that they share a sync.
func (h *Holder) scheduleWrite(now time.Duration) {
	isExpected := func(held *logCopy) bool {
		return held.state == Open && len(held.queued.Positions) == 0 && now < held.appendedAt+activeLogIntervals*h.config.BatchInterval
	}
	if !slices.ContainsFunc(h.copies, isExpected) {
		h.file.writeAt = 0
	} else if !h.file.isAwaited {
		h.file.writeAt = now + h.config.MaxSyncDelay
	}
	h.file.isAwaited = true
}

// GetWriteTime returns the monotonic time until which an awaited write can wait for further appends, or 0.
func (h *Holder) GetWriteTime() time.Duration { return h.file.writeAt }

// acknowledgeWrite answers the appends that the finished write has made durable. With
// memory durability there are usually none, and the next reply carries the start position.
func (h *Holder) acknowledgeWrite(held *logCopy) {
	held.syncedStart = max(held.syncedStart, held.writing.SyncedStart)
	if len(held.writing.Positions) > 0 && held.state == Open {
		held.writing.Log = held.id
		h.host.Send(held.id.Owner, wire.DataLane, &held.writing)
	}
}

// Tick stores sync marks, and repeats the requests of merges.
func (h *Holder) Tick() {
	if h.self != 0 && h.clusterMap.MayHaveLogs() {
		if now := h.host.Now().Monotonic; now >= h.nextSyncMarkAt {
			h.nextSyncMarkAt = now + h.config.SyncMarkInterval
			h.storeRecord(makeSyncMarkRecord(h.self, h.syncMarks[h.self]+1))
			h.file.isAwaited = true
		}
	}
	if h.status.HasDoubtfulCopy {
		h.advanceMerges()
	}
}

func (h *Holder) updateStatus() {
	status := &HolderStatus{StoredIncarnation: h.file.syncedIncarnation, SyncMark: h.file.syncedMark}
	for _, held := range h.copies {
		// A seal counts once it is durable, but a disk that refuses it is no risk to a log that has been removed.
		if held.state == Complete && h.status.HasDoubtfulCopy && h.file.hasUnsyncedSeal() {
			status.HasDoubtfulCopy = true
		}
		switch log := h.clusterMap.FindLog(held.id); {
		case held.state < Complete:
			status.HasDoubtfulCopy = true
			if h.clusterMap.IsSealed(log) && h.assessMerge(held, log) == mergeLacksCurrentDisk {
				status.Missing = append(status.Missing, held.id)
			}
		case h.clusterMap.IsSealed(log):
			status.Tails = append(status.Tails, Tail{held.id, held.batches})
		}
	}
	h.status = status
}

// ListCopies returns the batches of every copy, for checks of invariants. Unlike those
// of a real tail, they are valid only until the next call of the Holder.
func (h *Holder) ListCopies() (copies []Tail) {
	for _, held := range h.copies {
		copies = append(copies, Tail{held.id, held.batches})
	}
	return copies
}

package ownerlog

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file completes a copy that a restart has left in doubt (L8). Every holder accepted
// every committed batch, so the union of two copies that fail independently has them all.

// mergeSource is the progress of reading another node's copy.
type mergeSource struct {
	nextPosition uint64
	retries      backoff
	// state is that of the copy when its first page was read. It may have grown since.
	state      CopyState
	isFinished bool
}

type mergeOutcome uint8

const (
	mergeInProgress mergeOutcome = iota
	mergeLacksCurrentDisk
	mergeComplete
)

// assessMerge waits for every holder that runs, although two current ones suffice: that also survives two old disks.
func (h *Holder) assessMerge(held *logCopy, log *clustermap.Log) mergeOutcome {
	getState := func(holder *clustermap.Replica) clustermap.SourceState { return h.getSourceState(held, holder) }
	hasState := func(state clustermap.SourceState) bool {
		return slices.ContainsFunc(log.Holders, func(holder clustermap.Replica) bool { return getState(&holder) == state })
	}
	switch {
	case hasState(clustermap.SourcePending) && !hasState(clustermap.SourceContinuous):
	case h.clusterMap.CanReadSet(log.GetSet(), getState):
		return mergeComplete
	case held.state == Missing:
		return mergeLacksCurrentDisk
	}
	return mergeInProgress
}

// getSourceState returns what the merge of held knows about holder. A complete copy counts as continuous.
func (h *Holder) getSourceState(held *logCopy, holder *clustermap.Replica) clustermap.SourceState {
	state := held.state
	if holder.Name != h.name {
		member := h.clusterMap.FindMemberByName(holder.Name)
		if member == nil {
			return clustermap.SourceAbsent
		}
		source := held.sources[member.Incarnation]
		if source == nil || !source.isFinished {
			return clustermap.SourcePending
		}
		state = source.state
	}
	switch state {
	case Complete:
		return clustermap.SourceContinuous
	case Incomplete:
		return clustermap.SourceCurrent
	default:
		return clustermap.SourceOutdated
	}
}

func (h *Holder) advanceMerges() {
	for _, held := range h.copies {
		if log := h.clusterMap.FindLog(held.id); h.self != 0 && held.state < Complete && h.clusterMap.IsSealed(log) {
			h.advanceMerge(held, log)
		}
	}
}

func (h *Holder) advanceMerge(held *logCopy, log *clustermap.Log) {
	if h.assessMerge(held, log) == mergeComplete {
		h.storeRecord(&fileRecord{Kind: sealRecord, Append: Append{Log: held.id}})
		return
	}
	if held.sources == nil {
		held.sources = map[clustermap.Incarnation]*mergeSource{}
	}
	for _, holder := range log.Holders {
		member := h.clusterMap.FindMemberByName(holder.Name)
		if member == nil || holder.Name == h.name {
			continue
		}
		if held.sources[member.Incarnation] == nil {
			held.sources[member.Incarnation] = new(mergeSource)
		}
		if source := held.sources[member.Incarnation]; !source.isFinished && source.retries.fire(h.host.Now().Monotonic, &h.config) {
			h.host.Send(member.Incarnation, wire.DataLane, &CopyRequest{Log: held.id, Position: source.nextPosition})
		}
	}
}

// handleCopyRequest needs no check of the seal, because the sender's map has it (M1).
func (h *Holder) handleCopyRequest(from clustermap.Incarnation, request *CopyRequest) {
	held := h.findCopy(request.Log)
	if held == nil {
		return
	}
	first, _ := held.searchBatches(request.Position)
	end := first
	for byteCount := 0; end < len(held.batches) && byteCount < h.config.MaxMessageBytes; end++ {
		byteCount += len(held.batches[end].Payload)
	}
	h.host.Send(from, wire.DataLane, &CopyReply{
		CopyRequest: *request, State: held.state, Start: held.start, Batches: held.batches[first:end], IsLast: end == len(held.batches),
	})
}

func (h *Holder) handleCopyReply(from clustermap.Incarnation, reply *CopyReply) {
	held := h.findCopy(reply.Log)
	if held == nil {
		return
	}
	source := held.sources[from]
	if source == nil || source.isFinished || source.nextPosition != reply.Position {
		return
	}
	// The higher start position drops what an old disk has of keys that were purged since.
	h.storeRecord(&fileRecord{Kind: batchRecord, Append: Append{Log: held.id, Start: reply.Start}})
	for _, batch := range reply.Batches {
		if _, found := held.searchBatches(batch.Position); !found {
			h.storeRecord(&fileRecord{Kind: batchRecord, Append: Append{Log: held.id, Batch: batch}})
		}
		source.nextPosition = batch.Position + 1
	}
	if reply.Position == 0 {
		source.state = reply.State
	}
	source.isFinished, source.retries = reply.IsLast, backoff{}
	h.advanceMerges()
	h.updateStatus()
}

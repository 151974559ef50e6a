package simulator

import (
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// floorRules asserts that a record whose load found nothing covers the batches that a purge may have lost (O13, O19).
type floorRules struct {
	*process
	// cutoffs has the purge cutoff at the start of each load, or 0 once the load has found a copy.
	cutoffs map[keySequence]int64
}

func (r floorRules) checkStep(s *step) {
	switch message := s.getReceived().(type) {
	case *lookup.Answer:
		if message.Entries != "" {
			r.cutoffs[keySequence{message.Key, message.Sequence}] = 0
		}
	case *replication.LoadReply:
		if message.Copy.Version != (versioned.Version{}) {
			r.cutoffs[keySequence{message.Key, message.Sequence}] = 0
		}
	}
	for _, load := range listSent[*replication.LoadRequest](s) {
		if s.isPartOfLoad(load) {
			storeIfAbsent(r.cutoffs, keySequence{load.Key, load.Sequence}, s.after.getPartition(load.Key).PurgeCutoff)
		}
	}
	for key, copied := range s.listWrites() {
		id := keySequence{key, copied.Version.Sequence}
		if cutoff := r.cutoffs[id]; cutoff != 0 {
			if floor := owner.DecodeMetadata(copied.Metadata).Floor; floor < cutoff-r.cluster.settings.config.Ownership.BatchWindow.Milliseconds() {
				r.failRule("O13", "created %q with the floor %d under the cutoff %d", key, floor, cutoff)
			}
			r.cutoffs[id] = 0
		}
	}
}

package owner

import (
	"cmp"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/requestlog"
)

// This file keeps an invalid copy from reaching the decoders, which trust an owned record.
// Checksums exclude damage on the way, but not a bug of the owner that wrote it.

// validate is reset, unless the value, the metadata or the request log of copied cannot be decoded.
func (s *state) validate(copied *versioned.Copy) error {
	err := cmp.Or(record.Record(copied.Value).Validate(), s.decoded.parse(copied.Metadata), requestlog.Validate(copied.Log))
	if err == nil {
		s.reset(copied)
	}
	s.isDecoded = err == nil
	return err
}

// OnInvalidLoad fails the requests that wait for the load of key, and gives the record up.
// Its stored copies stay as they are, and other keys are not affected.
func (shard *Shard) OnInvalidLoad(key string, sequence uint64, cause error) {
	p := shard.findPipeline(key)
	if p == nil || !p.isLoading || p.entry.sequence != sequence {
		return
	}
	shard.config.Logger.Error("a stored record is invalid, so its requests fail", "key", p.entry.key, "error", cause)
	for _, j := range p.queued {
		if j.task != nil {
			shard.failTask(j.task, fmt.Sprintf("the stored record is invalid: %v", cause))
		}
	}
	shard.releaseOwnership(p.entry)
	shard.admitWaitingWork()
}

package simulator

import (
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// streamRules asserts that a node of the previous release would drop none of a process's lookups and forwarded batches (S3).
type streamRules struct {
	*process
	last map[numberedStream]uint64
}

type numberedStream struct {
	from, to  uint64
	isForward bool
}

func (r streamRules) checkStep(s *step) {
	for _, sent := range s.sent {
		stream, number := numberedStream{from: sent.header.From, to: sent.header.To}, uint64(0)
		switch message := sent.message.(type) {
		case *lookup.Request:
			number = message.ID
		case *lookup.ForwardedBatch:
			stream.isForward, number = true, message.Serial
		}
		if number == 0 || sent.header.Version >= owner.PartitionOrderVersion {
			continue
		}
		if number <= r.last[stream] {
			r.failRule("S3", "sent %s with the number %d after %d", getMessageName(sent.message), number, r.last[stream])
		}
		r.last[stream] = number
	}
}

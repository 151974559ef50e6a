package owner

import "github.com/roamkv/roamkv/internal/support/prefetch"

// commitOrder guesses that writes commit in the order in which they were sent. A right guess saves
// the lookup of a key and most cache misses of a commit, and a wrong one has no effect.
type commitOrder struct {
	// Either may be nil, or have ended since.
	lastSent, expected *pipeline
}

func (o *commitOrder) recordSend(p *pipeline) {
	if o.lastSent != nil && o.lastSent.sent != nil {
		o.lastSent.nextSent = p
	}
	o.lastSent = p
}

// guessEntry returns the record of the next commit, or nil.
func (o *commitOrder) guessEntry() *entry {
	if o.expected == nil {
		return nil
	}
	return o.expected.entry
}

// recordCommit starts the cache misses of the next commits. Each has a chain of them, so a call follows one more link of each.
func (o *commitOrder) recordCommit(p *pipeline) {
	o.expected, p.nextSent = p.nextSent, nil
	for distance, next := 0, o.expected; distance < 3 && next != nil; distance, next = distance+1, next.nextSent {
		switch {
		case distance == 2:
			prefetch.Object(next.entry)
			prefetch.Slice(next.committing)
			prefetch.Object(next.nextSent)
		case len(next.committing) == 0 || next.committing[0].task == nil:
		case distance == 1:
			prefetch.Object(next.committing[0].task)
		default:
			prefetch.Object(next.committing[0].task.request)
		}
	}
}

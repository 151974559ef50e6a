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

// recordCommit starts the cache misses of the next two commits.
func (o *commitOrder) recordCommit(p *pipeline) {
	if o.expected, p.nextSent = p.nextSent, nil; o.expected != nil {
		prefetch.Object(o.expected.entry)
		prefetch.Slice(o.expected.committing)
		prefetch.Object(o.expected.nextSent)
	}
}

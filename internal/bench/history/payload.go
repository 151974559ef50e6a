package history

import (
	"cmp"
	"slices"
	"time"
)

// version is one payload with the write and the reads that name it. In any
// linearization these calls are adjacent, so the version is current at least
// from earliestEnd until latest starts (Gibbons and Korach, "Testing shared
// memories", 1997).
type version struct {
	// write is nil for the initial absence, and if its node's history is missing.
	write       *Entry
	earliestEnd time.Duration
	// first is the call that ends at earliestEnd, and latest is the last to start.
	first, latest *Entry
	// lowestToken and highestToken are those of the calls that used a handle.
	lowestToken, highestToken *Entry
}

func (v *version) addCall(member *call) {
	if member.end < v.earliestEnd {
		v.earliestEnd, v.first = member.end, member.Entry
	}
	if v.latest == nil || member.start > v.latest.Invoked {
		v.latest = member.Entry
	}
	if member.Token == 0 {
		return
	}
	if v.lowestToken == nil || member.Token < v.lowestToken.Token {
		v.lowestToken = member.Entry
	}
	if v.highestToken == nil || member.Token > v.highestToken.Token {
		v.highestToken = member.Entry
	}
}

// checkPayload checks that the payload is a linearizable register.
func (c *Checker) checkPayload() {
	calls := c.selectCalls(func(candidate *call) bool { return candidate.Kind == KindUpdate || candidate.Kind == KindRead })
	// Each update sorts before its reads.
	slices.SortFunc(calls, func(a, b call) int {
		return cmp.Or(cmp.Compare(a.WriteID, b.WriteID), cmp.Compare(b.Kind, a.Kind))
	})
	c.versions = c.versions[:0]
	for members := range splitRuns(calls, func(a, b *call) bool { return a.WriteID == b.WriteID }) {
		c.addVersion(members)
	}
	c.checkVersionTimes()
	c.checkVersionTokens()
}

// addVersion checks the calls that name one payload, and adds their version
// unless it never became visible.
func (c *Checker) addVersion(members []call) {
	first := &members[0]
	added := version{earliestEnd: Never}
	switch {
	case first.Kind == KindUpdate && first.Outcome != OutcomeOK && len(members) == 1:
		return
	case first.Kind == KindUpdate && first.isRejected:
		c.Verdict.addViolation(AppliedThoughFenced, first.Entry, "was observed by", members[1].Entry)
		return
	case first.Kind == KindUpdate:
		added.write = first.Entry
	case first.WriteID == 0:
		added.earliestEnd, added.first = -Never, first.Entry
	case !slices.Contains(c.options.MissingNodes, getWriterNode(first.WriteID)):
		c.Verdict.addViolation(Corrupt, first.Entry, "returned a payload that was not written to this key", nil)
		return
	}
	for index := range members {
		added.addCall(&members[index])
	}
	if first.WriteID == 0 && added.lowestToken != nil {
		added.lowestToken = &Entry{} // the absence precedes every owner
	}
	switch {
	case added.write != nil && added.earliestEnd < added.write.Invoked:
		c.Verdict.addViolation(Corrupt, added.first, "returned before", added.write)
	case added.write != nil && added.lowestToken != nil && added.lowestToken.Token < added.write.Token:
		c.Verdict.addViolation(Forked, added.lowestToken, "observed a write of the later owner", added.write)
	default:
		c.versions = append(c.versions, added)
	}
}

// checkVersionTimes checks that no two versions must each precede the other.
func (c *Checker) checkVersionTimes() {
	versions := c.versions
	slices.SortFunc(versions, func(a, b version) int { return cmp.Compare(a.earliestEnd, b.earliestEnd) })
	// lastStarted[index] is the version among versions[:index+1] whose last call starts latest.
	lastStarted := make([]*version, len(versions))
	for index := range versions {
		current := &versions[index]
		precedingCount, _ := slices.BinarySearchFunc(versions[:index], current.latest.Invoked,
			func(candidate version, limit time.Duration) int { return cmp.Compare(candidate.earliestEnd, limit) })
		if precedingCount > 0 {
			if older := lastStarted[precedingCount-1]; older.latest.Invoked > current.earliestEnd {
				c.Verdict.addViolation(classifyOldState(older.latest), older.latest, "returned a payload that was replaced before", current.first)
				// One wrong read is one violation, however many writes it missed.
				older.latest = older.first
			}
		}
		lastStarted[index] = current
		if index > 0 && lastStarted[index-1].latest.Invoked > current.latest.Invoked {
			lastStarted[index] = lastStarted[index-1]
		}
	}
}

// checkVersionTokens checks, without using any clock, that no owner observed a
// version that an earlier owner had replaced.
func (c *Checker) checkVersionTokens() {
	versions := slices.DeleteFunc(c.versions, func(candidate version) bool { return candidate.lowestToken == nil })
	slices.SortFunc(versions, func(a, b version) int {
		return cmp.Or(cmp.Compare(a.lowestToken.Token, b.lowestToken.Token), cmp.Compare(a.highestToken.Token, b.highestToken.Token))
	})
	for index := 1; index < len(versions); index++ {
		previous, current := &versions[index-1], &versions[index]
		if previous.highestToken.Token > current.lowestToken.Token {
			c.Verdict.addViolation(Forked, previous.highestToken, "does not continue from the earlier owner's", current.lowestToken)
		}
	}
}

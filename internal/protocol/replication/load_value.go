package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// A load without a sole source reads headers from its read quorum, which answers from memory,
// and then the value of the highest from one disk (R22).

type loadPhase uint8

const (
	// readingCopies asks each source for its header and its value at once.
	readingCopies loadPhase = iota
	readingHeaders
	// readingValue follows a read quorum of headers, whose highest is in request.copied.
	readingValue
)

// chooseLoadPhase returns the first phase of an attempt.
func (c *Client) chooseLoadPhase(load *request) loadPhase {
	configuration := c.getConfiguration(load)
	hasSeveralSources := len(configuration.Voters) > 1 || len(configuration.ClosedSets) > 0
	if load.soleSource == 0 && c.config.HedgeTimeout > 0 && configuration.HasSets && hasSeveralSources && !load.hasMissedValue {
		return readingHeaders
	}
	return readingCopies
}

// handleHeader counts reply, and reports whether load is then complete, because it needs no value.
func (c *Client) handleHeader(from clustermap.Incarnation, load *request, reply *LoadReply) (isComplete bool) {
	if !c.countLoadReply(from, load, reply) {
		return false
	}
	load.recordHolder(from, reply)
	switch {
	case !c.hasLoadQuorum(load):
		return false
	case !load.found:
		return true
	case load.kept != nil && load.kept.Version == load.copied.Version:
		load.copied = *load.kept
		return true
	}
	load.phase, load.retransmissions, load.soleSource = readingValue, nil, c.chooseHolder(load, 0)
	c.valueReadCounts[load.soleSource]++
	c.transmit(load, c.sender.Now().Monotonic)
	c.requests.reschedule(load)
	return false
}

func (r *request) recordHolder(from clustermap.Incarnation, reply *LoadReply) {
	if reply.Found && reply.Copy.Version == r.copied.Version && !slices.Contains(r.holders, from) {
		r.holders = append(r.holders, from)
	}
}

// chooseHolder returns the holder other than excluded from which this client awaits the fewest values, or 0.
// Congested and demoted ones come last.
func (c *Client) chooseHolder(load *request, excluded clustermap.Incarnation) (chosen clustermap.Incarnation) {
	var chosenDelay voterDelay
	for offset := range uint64(len(load.holders)) {
		holder, delay := load.holders[(load.sequence+offset)%uint64(len(load.holders))], demotedVoter
		if member := c.clusterMap.FindMember(holder); member != nil {
			delay = max(c.classifyVoter(member), lateVoter)
		}
		if holder != excluded && (chosen == 0 || cmp.Or(cmp.Compare(delay, chosenDelay), cmp.Compare(c.valueReadCounts[holder], c.valueReadCounts[chosen])) < 0) {
			chosen, chosenDelay = holder, delay
		}
	}
	return chosen
}

// handleValue reports whether reply completes load. A holder may have received a higher version since its header.
func (c *Client) handleValue(from clustermap.Incarnation, load *request, reply *LoadReply) (isComplete bool) {
	switch {
	case reply.ConfigNumber != load.number:
	case reply.OmitsValue:
		load.recordHolder(from, reply)
	case !slices.Contains(load.holders, from):
	case !reply.Found || reply.Copy.Version.Compare(load.copied.Version) < 0:
		c.readAllCopies(load, c.sender.Now().Monotonic)
	case load.restoreKeptValue(reply):
		load.copied = reply.Copy
		return true
	}
	return false
}

// readAllCopies restarts a load whose holders have purged the copy, or cannot read it. It can then complete without them.
func (c *Client) readAllCopies(load *request, now time.Duration) {
	load.hasMissedValue = true
	c.beginAttempt(load, now)
	c.requests.reschedule(load)
}

// endValueRead does nothing unless load is in the phase readingValue.
func (c *Client) endValueRead(load *request) {
	if load.phase != readingValue {
		return
	}
	load.phase = readingCopies
	if c.valueReadCounts[load.soleSource]--; c.valueReadCounts[load.soleSource] == 0 {
		delete(c.valueReadCounts, load.soleSource)
	}
}

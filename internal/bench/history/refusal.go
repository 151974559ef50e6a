package history

import (
	"cmp"
	"slices"
	"time"
)

// refusalCauses indexes the calls of one record that can justify OutcomeFenced.
// A failed acquire counts as one: it may have moved the record before it timed
// out or lost to a higher generation.
type refusalCauses struct {
	// acquires is sorted by generation, and firstInvoked[index] is the earliest
	// invocation among acquires[index:].
	acquires     []*Entry
	firstInvoked []time.Duration
	// acquiresByToken has the acknowledged acquires.
	acquiresByToken map[uint64]*Entry
	// unknownByGeneration and deletionsByToken have the first such call.
	unknownByGeneration map[uint32]*Entry
	deletionsByToken    map[uint64]*Entry
}

func indexRefusalCauses(entries []Entry) *refusalCauses {
	causes := &refusalCauses{acquiresByToken: map[uint64]*Entry{}, unknownByGeneration: map[uint32]*Entry{}, deletionsByToken: map[uint64]*Entry{}}
	for index := range slices.Backward(entries) {
		switch entry := &entries[index]; {
		case entry.Kind == KindDelete && entry.Outcome != OutcomeFenced:
			causes.deletionsByToken[entry.Token] = entry
		case entry.Kind == KindAcquire:
			causes.acquires = append(causes.acquires, entry)
			switch entry.Outcome {
			case OutcomeOK:
				causes.acquiresByToken[entry.Token] = entry
			case OutcomeUnknown:
				causes.unknownByGeneration[entry.Count] = entry
			}
		}
	}
	slices.SortFunc(causes.acquires, func(a, b *Entry) int { return cmp.Compare(a.Count, b.Count) })
	causes.firstInvoked = slices.Repeat([]time.Duration{Never}, len(causes.acquires)+1)
	for index, acquire := range slices.Backward(causes.acquires) {
		causes.firstInvoked[index] = min(acquire.Invoked, causes.firstInvoked[index+1])
	}
	return causes
}

// findTakeover returns when the first acquire above generation was invoked, or Never.
func (r *refusalCauses) findTakeover(generation uint32) time.Duration {
	index, _ := slices.BinarySearchFunc(r.acquires, generation+1, func(acquire *Entry, lowest uint32) int {
		return cmp.Compare(acquire.Count, lowest)
	})
	return r.firstInvoked[index]
}

// findHandleEnd returns the earliest time at which a call may have ended the
// handle that acquire returned, or Never.
func (r *refusalCauses) findHandleEnd(acquire *Entry) time.Duration {
	end := r.findTakeover(acquire.Count)
	// An earlier attempt of the same connection may take effect late.
	if unknown := r.unknownByGeneration[acquire.Count]; unknown != nil && unknown.Invoked < acquire.Invoked {
		end = min(end, unknown.Invoked)
	}
	if deletion := r.deletionsByToken[acquire.Token]; deletion != nil {
		end = min(end, deletion.Invoked)
	}
	return end
}

// checkRefusals checks that each refused generation and token had been replaced,
// or else that the node of the handle left the cluster. It returns Findings.LostHandles.
func (c *Checker) checkRefusals(entries []Entry) (lostHandles []*Entry) {
	if len(c.options.MissingNodes) > 0 {
		return nil
	}
	var causes *refusalCauses
	for index := range entries {
		refused := &entries[index]
		if refused.Outcome != OutcomeFenced {
			continue
		}
		if causes == nil {
			causes = indexRefusalCauses(entries)
		}
		returnedBy, acquire := refused.Returned+c.options.ClockUncertainty, causes.acquiresByToken[refused.Token]
		switch {
		case refused.Kind == KindAcquire && causes.findTakeover(refused.Count) > returnedBy:
			c.Verdict.addViolation(UnjustifiedRefusal, refused, "was refused before any acquire with a higher generation", nil)
		case refused.Class == ClassRemote || refused.Class == ClassHot || refused.Class == ClassFinalRead:
			c.Verdict.addViolation(UnjustifiedRefusal, refused, "was fenced although it has no token", nil)
		case acquire != nil && causes.findHandleEnd(acquire) > returnedBy:
			delete(causes.acquiresByToken, refused.Token) // one finding for each handle
			lostHandles = append(lostHandles, refused)
			if departure, found := c.options.LastDepartures[int(refused.Node)]; !found || departure < acquire.Invoked {
				c.Verdict.addViolation(UnjustifiedRefusal, refused, "was fenced without a takeover, expulsion or drain since", acquire)
			}
		}
	}
	return lostHandles
}

package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file has the filters of scans (R16).

// The limits of a ScanFilter, which is sent to every voter of every partition.
const (
	maxFilterFieldCount = 16
	maxFilterBytes      = 4 << 10
)

// FieldCondition holds for a hash whose field Name has exactly Value.
type FieldCondition struct{ Name, Value string }

// Code implements wire.Codable.
func (f *FieldCondition) Code(c *wire.Codec) {
	wire.String(c, &f.Name)
	wire.String(c, &f.Value)
}

// ScanFilter selects the existing records that meet all of its conditions. The zero ScanFilter also selects tombstones.
type ScanFilter struct {
	Fields []FieldCondition
	// OnlyHeld selects the records whose token is attached to a member, and OnlyUnheld all others.
	OnlyHeld, OnlyUnheld bool
}

// Code implements wire.Codable.
func (f *ScanFilter) Code(c *wire.Codec) {
	wire.Slice(c, &f.Fields, wire.Struct)
	wire.Bool(c, &f.OnlyHeld)
	wire.Bool(c, &f.OnlyUnheld)
}

// Validate returns an error if the filter contradicts itself or exceeds its limits.
func (f *ScanFilter) Validate() error {
	byteCount := 0
	for _, field := range f.Fields {
		byteCount += len(field.Name) + len(field.Value)
	}
	switch {
	case f.OnlyHeld && f.OnlyUnheld:
		return errors.New("a scan cannot select both only held and only unheld records")
	case len(f.Fields) > maxFilterFieldCount || byteCount > maxFilterBytes:
		return fmt.Errorf("%w: the scan's filter has %d fields with %d bytes, and the limits are %d and %d",
			clientapi.ErrTooLarge, len(f.Fields), byteCount, maxFilterFieldCount, maxFilterBytes)
	}
	return nil
}

// IsZero reports whether the filter has no condition.
func (f *ScanFilter) IsZero() bool { return !f.NeedsValue() && !f.NeedsHolder() }

// NeedsValue reports whether MatchesValue can be false.
func (f *ScanFilter) NeedsValue() bool { return len(f.Fields) > 0 }

// NeedsHolder reports whether MatchesHolder can be false.
func (f *ScanFilter) NeedsHolder() bool { return f.OnlyHeld || f.OnlyUnheld }

// MatchesHolder applies OnlyHeld and OnlyUnheld.
func (f *ScanFilter) MatchesHolder(isHeld bool) bool {
	return !f.NeedsHolder() || isHeld == f.OnlyHeld
}

// MatchesValue applies Fields. An invalid value matches, so that the reader reports it.
func (f *ScanFilter) MatchesValue(value string) bool {
	encoded := record.Record(value)
	return !f.NeedsValue() || encoded.Validate() != nil || !slices.ContainsFunc(f.Fields, func(expected FieldCondition) bool {
		actual, found := encoded.Field(expected.Name)
		return !found || actual != expected.Value
	})
}

func (f *ScanFilter) matchesHeader(header *versioned.Header, m *clustermap.Map) bool {
	return f.IsZero() || !header.Tombstone && f.MatchesHolder(IsHeldByMember(header.Holder, m))
}

// IsHeldByMember reports whether holder, from a committed header, names the process of a member of m.
func IsHeldByMember(holder uint64, m *clustermap.Map) bool {
	process, _ := versioned.DecodeHolder(holder)
	return process != 0 && m.FindMemberByProcess(clustermap.Incarnation(process)) != nil
}

func (f *ScanFilter) matchesCopy(copied *versioned.Copy, m *clustermap.Map) bool {
	return f.matchesHeader(&copied.Header, m) && f.MatchesValue(copied.Value)
}

// canVotersFilter reports whether a key that every reply omits is certain not to match.
// A member of a closed set may lack the last commit, or not answer at all.
func canVotersFilter(m *clustermap.Map, configuration *clustermap.Partition) bool {
	return m.HasScanFilters() && configuration.HasSets && len(configuration.ClosedSets) == 0
}

// applyLocalFilter removes the committed entries that do not match, unless the voters have.
func (c *Client) applyLocalFilter(state *scan, page *ScanPage) {
	if filter := &state.options.Filter; !filter.IsZero() && !state.isFilteredByVoters {
		page.Retained = nil
		page.Entries = slices.DeleteFunc(page.Entries, func(entry Entry) bool { return !filter.matchesCopy(&entry.Copy, c.clusterMap) })
	}
}

// scanSelection applies the filter of one request while a voter builds its page.
type scanSelection struct {
	voter   *Voter
	request *ScanRequest
	// isMatch has an element for each entry of the page.
	isMatch []bool
}

func (s *scanSelection) readsValues() bool {
	return s.request.WithValues || s.request.Filter.NeedsValue()
}

func (s *scanSelection) needsValue(held versioned.Header) bool {
	return s.readsValues() && (!held.Tombstone || held.Deadline != 0 || !s.request.Changes.IsZero()) && s.request.Filter.matchesHeader(&held, s.voter.clusterMap)
}

// trimCopy removes what the reply will not have, so that it does not count towards the size of the page.
func (s *scanSelection) trimCopy(copied *versioned.Copy) {
	isMatch := s.request.Filter.matchesCopy(copied, s.voter.clusterMap)
	s.isMatch = append(s.isMatch, isMatch)
	if copied.Log = (versioned.Log{}); s.request.Changes.IsZero() {
		copied.Metadata = ""
	}
	if copied.Value != "" && (!isMatch || !s.request.WithValues) {
		// No round trip paces the reads of these values (B8).
		s.voter.scans.budget.spend(mutationCost + len(copied.Value)/bytesPerUnit)
		copied.Value = ""
	}
}

// selectEntries keeps the entries that match, and those of unsettledKeys, which may yet be
// replaced by an older state that does. Both lists are in the order of their keys.
func (s *scanSelection) selectEntries(entries []Entry, unsettledKeys []string) []Entry {
	selected := entries[:0]
	for index, entry := range entries {
		if _, isUnsettled := slices.BinarySearch(unsettledKeys, entry.Key); s.isMatch[index] || isUnsettled {
			selected = append(selected, entry)
		}
	}
	return selected
}

package bulk

import "github.com/roamkv/roamkv/internal/model/versioned"

// Change is one committed state of a record.
type Change struct {
	// Entry has no contents after a deletion, but may still have locks.
	Entry
	Version versioned.Version
	// Time is the cluster time of the write in Unix milliseconds, or 0 if the state comes from a scan.
	Time int64
	// Token is the record's last token, live or not, or 0 if it was never acquired.
	Token uint64
	// IsHeld is set while Token is attached to a node. Holder is that node's name, unless it had left before the serving node joined.
	IsHeld bool
	Holder string
}

// IsDeleted reports whether the record has no contents.
func (c *Change) IsDeleted() bool { return !c.Record.Exists() }

// ToChange returns the entry with its record's revision as the version. Every later version has the same state or a newer one.
func (e Entry) ToChange() Change { return Change{Entry: e, Version: e.Record.Revision()} }

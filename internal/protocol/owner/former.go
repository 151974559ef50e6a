package owner

// This file makes the handles of an ended incarnation unverified a few at a time, or when one is
// needed, so that an expulsion takes no time in proportion to their number (H26).

// formerHandles has the handles of a closed shard that are unverified, but not yet listed.
type formerHandles struct {
	*handleTable
	cursor entryCursor
}

// keepCopy is suspendHandle at an expulsion.
func (t *handleTable) keepCopy(e *entry) *unverifiedHandle {
	h := t.suspendHandle(e)
	if h != nil {
		h.kept = new(e.getCommitted())
	}
	return h
}

// addFormer takes over table, whose entries have no pipelines.
func (u *unverifiedHandles) addFormer(table *handleTable) {
	if table.stats.Handles > 0 {
		u.recordBytes += table.memory.ownedBytes - table.memory.releasableBytes
		u.former = append(u.former, &formerHandles{handleTable: table})
	}
}

// count includes the handles that are not yet listed.
func (u *unverifiedHandles) count() int {
	count := len(u.all)
	for _, former := range u.former {
		count += former.stats.Handles
	}
	return count
}

// findKey returns the unverified handle of key, or nil.
func (u *unverifiedHandles) findKey(key string) *unverifiedHandle {
	for _, former := range u.former {
		if e := former.entries.find(key); e != nil {
			u.listEntry(former, e)
		}
	}
	return u.byKey[key]
}

// hasHandle reports whether the handle with token is unverified. It lists none, because a call
// that then waits in the intake would leave that memory cold.
func (u *unverifiedHandles) hasHandle(key string, token uint64) bool {
	for _, former := range u.former {
		if e := former.entries.find(key); e != nil {
			return e.hasHandle(token)
		}
	}
	h := u.byKey[key]
	return h != nil && h.token == token
}

// findFirst returns any unverified handle, of which there must be one.
func (u *unverifiedHandles) findFirst() *unverifiedHandle {
	for len(u.all) == 0 {
		u.listFormer(1)
	}
	return u.all[0]
}

// listFormer visits up to limit entries of closed shards.
func (u *unverifiedHandles) listFormer(limit int) {
	for ; len(u.former) > 0 && limit > 0; limit-- {
		if former := u.former[0]; former.stats.Handles > 0 {
			u.listEntry(former, former.entries.takeNext(&former.cursor))
		} else {
			u.former[0], u.former = nil, u.former[1:]
		}
	}
}

func (u *unverifiedHandles) listEntry(former *formerHandles, e *entry) {
	if h := former.keepCopy(e); h != nil {
		u.recordBytes -= e.estimateSize() // addFormer has counted them
		u.unscheduled = append(u.unscheduled, h)
	}
	former.dropEntry(e)
}

// takeFormerHandle removes e, and returns its handle without listing it.
func (u *unverifiedHandles) takeFormerHandle(former *formerHandles, e *entry) *Handle {
	h := former.takeHandle(e)
	u.recordBytes -= e.estimateSize()
	former.dropEntry(e)
	return h
}

func (former *formerHandles) dropEntry(e *entry) {
	former.entries.remove(e)
	former.memory.countBytes(e, -1)
	e.readable.clear()
}

// visitFormer iterates over the entries whose handles are not yet listed.
func (u *unverifiedHandles) visitFormer(yield func(*entry) bool) {
	for _, former := range u.former {
		for e := range former.entries.visitAll {
			if e.handle != nil && !yield(e) {
				return
			}
		}
	}
}

package replication

import "github.com/roamkv/roamkv/internal/support/collections"

// This file bounds what copies add to one sync, which the writes of that moment wait for too (B12).

// unsyncedCopies has the fetched pages that the store has yet to sync, oldest first.
type unsyncedCopies struct {
	pages     []unsyncedPage
	byteCount int
}

type unsyncedPage struct {
	position  uint64
	byteCount int
}

func (u *unsyncedCopies) addPage(position uint64, byteCount int) {
	u.pages, u.byteCount = append(u.pages, unsyncedPage{position, byteCount}), u.byteCount+byteCount
}

func (u *unsyncedCopies) removeUpTo(syncedPosition uint64) {
	for len(u.pages) > 0 && u.pages[0].position <= syncedPosition {
		u.byteCount -= collections.TakeFirst(&u.pages).byteCount
	}
}

func (v *Voter) awaitsSyncOfCopies() bool {
	return v.copies.fetched.byteCount >= v.config.MaxUnsyncedCopyBytes
}

package replication

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// pageBuilder collects the reply to a fetch or a scan, with one read at a time.
type pageBuilder struct {
	request requestID
	// The page has a prefix of keys, of at least minKeyCount if there are as many.
	keys        []string
	minKeyCount int
	needsValue  func(versioned.Header) bool
	// trimCopy, if not nil, edits each copy before it is added.
	trimCopy func(*versioned.Copy)
	// checkRequest repeats the checks that admitted the request (R2).
	checkRequest func() bool
	sendReply    func([]Entry)

	entries   []Entry
	byteCount int
	deadline  time.Duration
}

func (p *pageBuilder) addCopy(copied versioned.Copy) {
	p.entries = append(p.entries, Entry{Key: p.keys[len(p.entries)], Copy: copied})
	entry := &p.entries[len(p.entries)-1]
	if p.trimCopy != nil {
		p.trimCopy(&entry.Copy)
	}
	p.byteCount += entry.countBytes()
}

func (v *Voter) startPage(page *pageBuilder) {
	page.deadline = v.host.Now().Monotonic + v.config.MaxPageReadTime
	v.advancePage(page, false)
}

// advancePage adds entries until one needs a read or the page is complete. If a
// key has been removed, it sends nothing, and the requester starts the page again.
func (v *Voter) advancePage(page *pageBuilder, isOverdue bool) {
	partition := uint32(page.request.exchange.Partition)
	for _, key := range page.keys[len(page.entries):] {
		if len(page.entries) >= page.minKeyCount && (isOverdue || page.byteCount >= v.config.MaxPageBytes) {
			break
		}
		header, found := v.store.GetHeader(partition, key)
		if !found {
			return
		}
		if page.needsValue(header) {
			v.queueRead(&Read{Partition: partition, Key: key, request: page.request, page: page})
			return
		}
		page.addCopy(versioned.Copy{Header: header})
	}
	page.sendReply(page.entries)
}

// resumePage accepts a copy that a write has since replaced. The reply may be
// delayed just as well, and reading again would never end for a busy key.
func (v *Voter) resumePage(page *pageBuilder, copied *versioned.Copy) {
	if page.checkRequest() && copied != nil {
		page.addCopy(*copied)
		v.advancePage(page, v.host.Now().Monotonic >= page.deadline)
	}
}

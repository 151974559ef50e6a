package home

import (
	"iter"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/support/keytable"
)

// listing names the owner of one record. It is void if the owner is no member (O9).
type listing struct {
	owner    clustermap.Incarnation
	sequence uint64
	lookupID uint64
}

func (s listing) makeClaim(key string) lookup.Claim {
	return lookup.Claim{Key: key, Sequence: s.sequence, LookupID: s.lookupID}
}

func decodeListing(row keytable.Row) listing {
	var fields [3]uint64
	row.Decode(fields[:])
	return listing{owner: clustermap.Incarnation(fields[0]), sequence: fields[1], lookupID: fields[2]}
}

// listingTable maps the keys of one partition to their listings.
type listingTable struct{ rows keytable.Table }

// get returns the zero listing if key has none.
func (t *listingTable) get(key string) listing {
	row, _ := t.rows.Get(key)
	return decodeListing(row)
}

func (t *listingTable) put(key string, listed listing) {
	t.rows.Put(key, uint64(listed.owner), listed.sequence, listed.lookupID)
}

func (t *listingTable) remove(key string) { t.rows.Delete(key) }

func (t *listingTable) len() int { return t.rows.Len() }

// all iterates in a reproducible order. The loop may remove the current key.
func (t *listingTable) all() iter.Seq2[string, listing] {
	return func(yield func(string, listing) bool) {
		for key, row := range t.rows.All() {
			if !yield(key, decodeListing(row)) {
				return
			}
		}
	}
}

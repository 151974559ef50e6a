package roamkv

import (
	"context"
	"iter"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// Entry is a record with its key.
type Entry struct {
	Key    string
	Record Record
}

// Scan iterates over every record in the cluster, in no particular order, and
// moves none of them. An error is the last element. [Config.Timeout] applies to
// each page of records, not to the whole scan.
//
// A scan is not a snapshot. It yields each record that exists throughout the
// scan exactly once, in a committed state that is at least as new as at the
// start of the scan.
func (n *Node) Scan(ctx context.Context) iter.Seq2[Entry, error] { return n.ScanPrefix(ctx, "") }

// ScanPrefix is [Node.Scan] for the keys that start with prefix. The replicas still
// check every key, but read and send only the matching records.
func (n *Node) ScanPrefix(ctx context.Context, prefix string) iter.Seq2[Entry, error] {
	return n.ScanWhere(ctx, ScanFilter{Prefix: prefix})
}

// ScanFilter selects the records that meet all of its conditions. The zero value selects all.
type ScanFilter struct {
	// Prefix is the start of the key.
	Prefix string
	// Fields has fields that the record must have, each with exactly that value.
	// It may have 16 fields, with 4 KiB of names and values.
	Fields map[string]string
	// OnlyHeld selects the records that have a handle on a member of the cluster,
	// and OnlyUnheld all others. They exclude each other.
	OnlyHeld, OnlyUnheld bool
}

// ScanWhere is [Node.Scan] for the records that match filter. The replicas apply it, and send no
// other record. It yields each record that matches throughout the scan, and none that never does.
func (n *Node) ScanWhere(ctx context.Context, filter ScanFilter) iter.Seq2[Entry, error] {
	converted := node.ScanFilter{OnlyHeld: filter.OnlyHeld, OnlyUnheld: filter.OnlyUnheld}
	for name, value := range filter.Fields {
		converted.Fields = append(converted.Fields, node.FieldCondition{Name: name, Value: value})
	}
	return func(yield func(Entry, error) bool) {
		err := n.internal.VisitMatches(ctx, filter.Prefix, converted, func(key string, encoded record.Record) bool {
			return yield(Entry{Key: key, Record: Record{encoded}}, nil)
		})
		if err != nil {
			yield(Entry{}, err)
		}
	}
}

// Count returns the number of records in the cluster, with the consistency of
// Scan. It transfers every key but no values.
func (n *Node) Count(ctx context.Context) (int, error) { return n.internal.Count(ctx) }

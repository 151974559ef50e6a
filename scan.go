package roamkv

import (
	"context"
	"iter"

	"github.com/roamkv/roamkv/internal/model/record"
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
	return func(yield func(Entry, error) bool) {
		err := n.internal.VisitRecords(ctx, prefix, func(key string, encoded record.Record) bool {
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

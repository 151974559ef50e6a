package ownerlog

import (
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// Entry is one logged write (L2).
type Entry struct {
	Key  string
	Copy versioned.Copy
	// Patch, if not zero, replaces Copy.Value and the start of Copy.Log (R11).
	Patch versioned.Patch
	// BaseCount is how many of the key's preceding entries a load may need for Patch.
	BaseCount uint32
}

// Code implements wire.Codable.
func (e *Entry) Code(c *wire.Codec) {
	wire.String(c, &e.Key)
	e.Copy.Code(c)
	e.Patch.Code(c)
	wire.Uint(c, &e.BaseCount)
}

// entrySeries has no length prefix, so that an encoding can grow by appending.
type entrySeries []Entry

func (s *entrySeries) Code(c *wire.Codec) {
	for index := 0; index < len(*s) || c.HasInput(); index++ {
		if c.Decoding() {
			*s = append(*s, Entry{})
		}
		(*s)[index].Code(c)
	}
}

// DecodeEntries returns the entries in the payload of a Batch or a TailRecord.
func DecodeEntries(payload string) ([]Entry, error) {
	var entries entrySeries
	if err := wire.Decode([]byte(payload), &entries); err != nil {
		return nil, err
	}
	return entries, nil
}

// Tail has the batches of a complete copy of a sealed log (L8). They never change.
type Tail struct {
	Log     clustermap.LogID
	Batches []Batch
}

// grantedEntries are a key's entries from each tail that its home has (L9).
type grantedEntries []grantedPayload

type grantedPayload struct {
	log     clustermap.LogID
	payload string
}

func (g *grantedEntries) Code(c *wire.Codec) {
	wire.Slice(c, (*[]grantedPayload)(g), func(c *wire.Codec, granted *grantedPayload) {
		granted.log.Code(c)
		wire.String(c, &granted.payload)
	})
}

// ApplyGrant returns the newest copy that follows from loaded and the result of Tails.EncodeEntries (L11).
func ApplyGrant(encoded string, loaded versioned.Copy, partition clustermap.PartitionID, current *clustermap.Map) (versioned.Copy, error) {
	var granted grantedEntries
	if err := wire.Decode([]byte(encoded), &granted); err != nil {
		return versioned.Copy{}, err
	}
	return granted.applyTo(loaded, partition, current)
}

// applyTo returns the newest copy that follows from loaded and the entries (L11).
func (g grantedEntries) applyTo(loaded versioned.Copy, partition clustermap.PartitionID, current *clustermap.Map) (versioned.Copy, error) {
	var entries []Entry
	for _, granted := range g {
		// A purge of the key's tombstone may have followed the removal of a log.
		if current.IsLogInEffect(granted.log, partition) {
			series, err := DecodeEntries(granted.payload)
			if err != nil {
				return versioned.Copy{}, fmt.Errorf("decode the entries of log %v: %w", granted.log, err)
			}
			entries = append(entries, series...)
		}
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return a.Copy.Version.Compare(b.Copy.Version) })
	for _, entry := range entries {
		if entry.Copy.Version.Compare(loaded.Version) <= 0 || !entry.Patch.IsZero() && entry.Patch.Base != loaded.Version {
			continue
		}
		var err error
		if loaded, err = entry.Patch.RestoreCopy(&loaded, entry.Copy); err != nil {
			return versioned.Copy{}, fmt.Errorf("apply the log entry with version %v: %w", entry.Copy.Version, err)
		}
	}
	return loaded, nil
}

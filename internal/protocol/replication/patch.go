package replication

import (
	"math/bits"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// A write may carry a patch in place of its value (R11). A version names one
// value, so a replica that holds the base stores the same copy either way. Any
// other asks for the whole value. See journal/design/patches.md.

// makePatch returns the zero Patch if copied should be sent whole. It compares the values only if patch is zero.
func (c *Client) makePatch(base, copied *versioned.Copy, patch versioned.Patch) versioned.Patch {
	keptLogBytes := copied.Log.CountKeptBytes(&base.Log)
	if base.Version == (versioned.Version{}) || copied.Tombstone && keptLogBytes == 0 {
		return versioned.Patch{}
	}
	allowedCost := drawAllowedCost(copied.Version, c.config.MeanChainCost*versioned.CostScale)
	if c.hasExhaustedMember {
		allowedCost = c.config.MeanChainCost * versioned.CostScale // A read would otherwise store some values again (R27).
	}
	if keptLogBytes >= versioned.MinLongLogBytes {
		allowedCost = max(allowedCost, versioned.CostScale)
	}
	maxEditBytes := (len(copied.Value) + keptLogBytes) * allowedCost / (versioned.WholeValueCost * versioned.CostScale)
	if patch.IsZero() {
		patch = versioned.MakePatch(base, copied, c.config.AlignValues, maxEditBytes)
	}
	if sent := patch.TrimCopy(*copied); patch.ComputeCost(&sent) > allowedCost {
		return versioned.Patch{}
	}
	return patch
}

// drawAllowedCost returns a number below meanChainCost. A write whose patch
// costs more is sent whole, so chains end at about meanChainCost although no
// owner knows their length. Multiples of the golden ratio are spread more
// evenly than random numbers, so few chains reach the store's limit.
func drawAllowedCost(version versioned.Version, meanChainCost int) int {
	const goldenRatioFraction = 0x9e3779b97f4a7c15
	cost, _ := bits.Mul64((version.Sequence+version.Counter)*goldenRatioFraction, uint64(meanChainCost))
	return int(cost)
}

// maxPredictedWholeBytes is about the size whose transfer costs as much as a refusal and its round trip.
const maxPredictedWholeBytes = 8 << 10

// predictMissingBases returns the voters that have yet to copy the partition, if write is small. In a large
// data set most writes during that copy are the first of their key, and so would be refused.
func predictMissingBases(write *request, configuration *clustermap.Partition) (missing tally) {
	if len(configuration.ClosedSets) == 0 || write.patch.IsZero() || write.copied.CountBytes() > maxPredictedWholeBytes {
		return missing
	}
	for index := range configuration.Voters {
		if !namesNode(configuration.GetCopiedSet(), configuration.Voters[index].Name) {
			missing.voters |= 1 << index
		}
	}
	return missing
}

func (r *request) makeWriteRequest(isWhole bool) WriteRequest {
	if isWhole {
		return WriteRequest{ConfigNumber: r.number, Entry: Entry{Key: r.key, Copy: r.copied}, Options: r.options}
	}
	return WriteRequest{ConfigNumber: r.number, Entry: Entry{Key: r.key, Copy: r.patch.TrimCopy(r.copied)}, Patch: r.patch, Options: r.options}
}

// handleBaseMissing sends the whole value of the outstanding write, once to each replica. That write may have
// replaced the refused one, in which case the replica lacks its base too.
func (c *Client) handleBaseMissing(from clustermap.Incarnation, refusal *BaseMissing) {
	c.stats.RefusedPatches++
	write := c.writesAndLoads[refusal.Key]
	if write == nil || write.kind != writeKind || write.number != refusal.ConfigNumber || write.patch.IsZero() {
		return
	}
	configuration := c.getConfiguration(write)
	if write.replied.contains(configuration, from) || write.sentWhole.contains(configuration, from) {
		return
	}
	write.sentWhole.add(configuration, from)
	c.sender.Send(from, wire.DataLane, c.makeMessage(write, from))
	// Only a marker behind this transmission can show that the write is lost (B4).
	write.getRetransmission(from).sentAt = c.sender.Now().Monotonic
}

// storeWrite stores the copy of message, or else asks for its whole value.
func (v *Voter) storeWrite(from clustermap.Incarnation, partition clustermap.PartitionID, message *WriteRequest) bool {
	if message.Patch.IsZero() {
		v.putCopy(partition, message.Key, message.Copy)
	} else if !v.store.PutPatch(uint32(partition), message.Key, message.Copy, message.Patch) {
		refused := KeyVersion{Key: message.Key, Version: message.Copy.Version}
		v.host.Send(from, wire.DataLane, &BaseMissing{ConfigNumber: message.ConfigNumber, KeyVersion: refused})
		return false
	}
	v.expiry.trackExpiry(partition, message.Key, message.Copy.Header)
	v.trackStoredCopy(partition, message.Key)
	v.partitions[partition].recentChanges.add(message.Key, message.Copy.Time)
	return true
}

// BaseMissing refuses a write whose patch the replica cannot store (R11).
type BaseMissing struct {
	ConfigNumber uint64
	KeyVersion
}

// Kind implements wire.Message.
func (*BaseMissing) Kind() wire.Kind { return KindBaseMissing }

// Code implements wire.Codable.
func (m *BaseMissing) Code(c *wire.Codec) {
	wire.Uint(c, &m.ConfigNumber)
	m.KeyVersion.Code(c)
}

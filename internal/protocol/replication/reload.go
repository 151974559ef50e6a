package replication

import (
	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// Voters remember a load only under its configuration number. A reconfiguration may then
// spread a copy that the load has missed, and a scan may return it. So a write-back is
// sent under a new number only after a reload has shown that it undoes no such copy (R18).

// finishedLoad is a load whose write-back has not committed.
type finishedLoad struct {
	sequence uint64
	// number is the latest configuration number under which a read quorum has answered.
	number  uint64
	highest versioned.Header
}

// needsReload reports whether write is a write-back whose load has an earlier number.
func (c *Client) needsReload(write *request) bool {
	load, isWriteBack := c.finishedLoads[write.key]
	return isWriteBack && load.sequence == write.sequence && load.number != write.number
}

// needsFence reports whether write must first read the closed sets. Until a member of each has installed the number,
// their members could answer a scan under an earlier one, which would miss the write (R2).
func (c *Client) needsFence(write *request) bool {
	configuration := c.getConfiguration(write)
	return len(configuration.ClosedSets) > 0 && configuration.NeedsFence() && c.fencedNumbers[write.partition] != write.number
}

// recordFence follows a read quorum.
func (c *Client) recordFence(finished *request) {
	if len(c.getConfiguration(finished).ClosedSets) > 0 {
		c.fencedNumbers[finished.partition] = finished.number
	}
}

// ReleaseLoad reports whether the next write of key may commit without the Client, in an
// owner log. If not, it is a write-back that needs a reload, and must be passed to Overwrite.
func (c *Client) ReleaseLoad(key string) (isReleased bool) {
	if load, isWriteBack := c.finishedLoads[key]; isWriteBack {
		if load.number != c.clusterMap.Partitions[c.clusterMap.HashKey(key)].ConfigNumber {
			return false
		}
		delete(c.finishedLoads, key)
	}
	return true
}

// handleReloadReply sends the write-back once a read quorum agrees with its load.
// Otherwise the owner gives up the record, and the next load decides.
func (c *Client) handleReloadReply(from clustermap.Incarnation, write *request, reply *LoadReply) {
	if !c.countSource(write, from, reply.ConfigNumber, reply.Marks) {
		return
	}
	if reply.Copy.Version.Compare(write.reloaded.Version) > 0 {
		write.reloaded = reply.Copy.Header
	}
	if !c.hasReadQuorum(write) {
		return
	}
	c.recordFence(write)
	now := c.sender.Now()
	if load := c.finishedLoads[write.key]; c.needsReload(write) {
		isUnchanged := write.reloaded.Version == load.highest.Version || isPurgeable(write.reloaded, now) && isPurgeable(load.highest, now)
		if !isUnchanged && write.reloaded.Version.Sequence != write.sequence {
			c.handleSuperseded(&Superseded{Claim: write.makeClaim()})
			return
		}
		load.number = write.number
		c.finishedLoads[write.key] = load
	}
	c.beginAttempt(write, now.Monotonic)
	c.requests.reschedule(write)
}

// isPurgeable reports whether header is zero, or a tombstone that some voters may have purged (R9).
func isPurgeable(header versioned.Header, now clock.Instant) bool {
	return header == versioned.Header{} || header.Tombstone && header.Deadline <= now.UnixMilli()
}

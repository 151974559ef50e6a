package replication

import "github.com/roamkv/roamkv/internal/model/versioned"

// GetWrite returns the copy of the outstanding write of key. It omits a write-back, which may need a reload (R18).
func (c *Client) GetWrite(key string) (copied versioned.Copy, isOutstanding bool) {
	write := c.writesAndLoads[key]
	if _, isWriteBack := c.finishedLoads[key]; write == nil || write.kind == loadKind || isWriteBack {
		return copied, false
	}
	return write.copied, true
}

// ListWrites returns what GetWrite does for every key.
func (c *Client) ListWrites() map[string]versioned.Copy {
	copies := map[string]versioned.Copy{}
	for key := range c.writesAndLoads {
		if copied, isOutstanding := c.GetWrite(key); isOutstanding {
			copies[key] = copied
		}
	}
	return copies
}

// RequireSync sets NeedsSync on the outstanding write of key. It sends nothing before the next
// retransmission (B4). Acknowledgements that may have preceded their syncs no longer count (R3).
func (c *Client) RequireSync(key string) {
	write := c.writesAndLoads[key]
	if c.clusterMap.Settings.MemoryDurability && !write.options.NeedsSync {
		write.replied = tally{}
	}
	write.options.NeedsSync = true
}

package replication

import "github.com/roamkv/roamkv/internal/model/versioned"

// ListWrites returns the copies of the outstanding writes by key. It omits write-backs,
// which may need a reload (R18).
func (c *Client) ListWrites() map[string]versioned.Copy {
	copies := map[string]versioned.Copy{}
	for key, outstanding := range c.writesAndLoads {
		if _, isWriteBack := c.finishedLoads[key]; outstanding.kind == writeKind && !isWriteBack {
			copies[key] = outstanding.copied
		}
	}
	return copies
}

// RequireSync sets NeedsSync on the outstanding write of key. It sends nothing before the next
// retransmission (B4). Acknowledgements that may have preceded their syncs no longer count (R3).
func (c *Client) RequireSync(key string) {
	write := c.writesAndLoads[key]
	if c.needsEveryReplica(write) {
		write.replied = tally{}
	}
	write.options.NeedsSync = true
}

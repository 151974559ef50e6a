package ownership

import "github.com/roamkv/roamkv/internal/model/wire"

// This file serves only clusters in format 5, whose nodes of the previous release still undo failed acquires.

// finalFormatVersion is the first format in which no node restores a replaced token.
const finalFormatVersion = 6

// finalizeToken runs when the record of e has arrived. If an earlier release could still restore a
// replaced token, it starts a write that rules that out. Every answer and report then awaits that write (H21).
func (l *Layer) finalizeToken(e *entry) {
	if l.clusterMap.GetFormatVersion() >= finalFormatVersion {
		return
	}
	if p := l.startPipeline(e); p.latest.getMetadata().isRevocable {
		p.markChanged()
	}
}

// codeUnsentReply codes the flag by which format 5 tells an unsent reply from a failed acquire.
func (d *detachment) codeUnsentReply(c *wire.Codec) {
	isUnsent := false
	if wire.Bool(c, &isUnsent); isUnsent {
		d.IsDiscarded = true
	}
}

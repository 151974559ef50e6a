package replication

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// Load reads key from a read quorum, for an owner with the given sequence. The
// caller must write the result back before it uses it (R4). A source that has
// the version of kept, which may be nil, neither reads nor sends its value (H26).
// It reports whether the load waits for its replica set while those of another set do not (B18).
func (c *Client) Load(key string, sequence uint64, kept *versioned.Copy) (isDelayed bool) {
	delayedCount := c.stats.DelayedLoads
	c.startKeyRequest(c.writesAndLoads, request{kind: loadKind, key: key, sequence: sequence, kept: kept})
	return c.stats.DelayedLoads > delayedCount && c.loadWindows.hasPromptSet()
}

// chooseSoleSource returns a voter other than excluded whose answer would suffice for load, or 0 if it should ask
// all sources.
func (c *Client) chooseSoleSource(load *request, excluded clustermap.Incarnation) clustermap.Incarnation {
	configuration := c.getConfiguration(load)
	if c.config.HedgeTimeout == 0 || !isServing(configuration) {
		return 0
	}
	return c.findBestSoleSource(configuration, load.sequence, func(voter clustermap.Incarnation) bool {
		return voter == excluded || voter == c.self && !c.hasOtherHome(load)
	})
}

// findBestSoleSource prefers the most responsive voter, and then this node. Otherwise start spreads the reads.
func (c *Client) findBestSoleSource(configuration *clustermap.Partition, start uint64, isExcluded func(clustermap.Incarnation) bool) (chosen clustermap.Incarnation) {
	voters, chosenDelay := configuration.Voters, demotedVoter
	for offset := range uint64(len(voters)) {
		member := c.clusterMap.FindMember(voters[(start+offset)%uint64(len(voters))].Incarnation)
		if member == nil || isExcluded(member.Incarnation) || !configuration.IsSoleSource(member) {
			continue
		}
		if delay := c.classifyVoter(member); chosen == 0 || delay < chosenDelay || delay == chosenDelay && member.Incarnation == c.self {
			chosen, chosenDelay = member.Incarnation, delay
		}
	}
	return chosen
}

func (c *Client) handleLoadReply(from clustermap.Incarnation, reply *LoadReply) {
	load := c.writesAndLoads[reply.Key]
	if load == nil || load.kind == writeKind || load.slot.isWaiting() || load.sequence != reply.Sequence {
		return
	}
	if load.kind == reloadKind {
		c.handleReloadReply(from, load, reply)
		return
	}
	var isComplete bool
	switch load.phase {
	case readingCopies:
		isComplete = c.handleCopy(from, load, reply)
	case readingHeaders:
		isComplete = c.handleHeader(from, load, reply)
	case readingValue:
		isComplete = c.handleValue(from, load, reply)
	}
	if !isComplete {
		return
	}
	c.finishLoadSlot(load, reply.ReadTime, c.sender.Now().Monotonic)
	copied, found := load.copied, load.found
	c.finishedLoads[load.key] = finishedLoad{sequence: load.sequence, number: load.number, highest: copied.Header}
	c.recordFence(load)
	c.completeRequest(load)
	c.stats.Loads++
	c.listener.OnLoaded(reply.Key, reply.Sequence, copied, found)
}

// handleCopy counts reply, and reports whether load is then complete.
func (c *Client) handleCopy(from clustermap.Incarnation, load *request, reply *LoadReply) (isComplete bool) {
	return !reply.OmitsValue && load.restoreKeptValue(reply) && c.countLoadReply(from, load, reply) && c.hasLoadQuorum(load)
}

// countLoadReply keeps the highest copy and its holders, and reports whether reply was new.
func (c *Client) countLoadReply(from clustermap.Incarnation, load *request, reply *LoadReply) bool {
	if !c.countSource(load, from, reply.ConfigNumber, reply.Marks) {
		return false
	}
	if reply.Found && (!load.found || reply.Copy.Version.Compare(load.copied.Version) > 0) {
		load.copied, load.found, load.holders = reply.Copy, true, load.holders[:0]
	}
	return true
}

func (c *Client) hasLoadQuorum(load *request) bool {
	return c.hasReadQuorum(load) && !c.awaitsOtherNode(load)
}

func (r *request) makeLoadRequest() LoadRequest {
	message := LoadRequest{Claim: r.makeClaim(), OmitsValue: r.kind == reloadKind || r.phase == readingHeaders}
	if r.kept != nil {
		message.Kept = r.kept.Version
	}
	return message
}

// restoreKeptValue completes a reply that names the kept version, and reports whether reply then has its value.
func (r *request) restoreKeptValue(reply *LoadReply) bool {
	if !reply.Found || reply.Copy.Version != reply.Kept {
		return true
	}
	if r.kept != nil {
		reply.Copy = *r.kept
	}
	return r.kept != nil && r.kept.Version == reply.Kept
}

// hasOtherHome reports whether the grant that precedes load has come from another node.
func (c *Client) hasOtherHome(load *request) bool {
	home := c.getConfiguration(load).Home
	return home != 0 && home != c.self
}

// awaitsOtherNode reports whether only this node has granted and answered load, although there are other sources.
// It may have been expelled or cut off, and the requests in its write-back would then have an unknown outcome (H8).
func (c *Client) awaitsOtherNode(load *request) bool {
	return len(load.sources) == 1 && load.sources[0].Member.Incarnation == c.self && !c.hasOtherHome(load) && len(c.appendTargets(nil, load)) > 0
}

// handleLoad answers with every accepted write, synced or not (R1). It runs again
// with readCopy set once the value has been read, and once more if a write has
// replaced that copy. So the checks and the reply are always one step. It retains only the key of message.
func (v *Voter) handleLoad(from clustermap.Incarnation, message *LoadRequest, readCopy *versioned.Copy, readTime time.Duration) {
	partition := v.clusterMap.HashKey(message.Key)
	configuration := v.checkConfigNumber(from, partition, message.ConfigNumber)
	if configuration == nil || !v.servesReads(configuration) {
		return
	}
	held, found := v.getHeader(partition, message.Key)
	if held.Version.Sequence < message.Sequence {
		v.trackLoad(partition, message.Claim, found)
	}
	if readCopy == nil {
		v.copies.pace.recordLoad(held, &v.config)
	}
	switch {
	case !v.checkSequence(from, message.Claim, held):
	case !found || message.OmitsValue || held.Version == message.Kept:
		v.loadReply = LoadReply{LoadRequest: *message, Found: found, Copy: versioned.Copy{Header: held}, Marks: v.getMarks(partition)}
		v.host.Send(from, wire.DataLane, &v.loadReply)
	case readCopy != nil && readCopy.Version == held.Version:
		v.loadReply = LoadReply{LoadRequest: *message, Found: true, Copy: *readCopy, Marks: v.getMarks(partition), ReadTime: readTime}
		v.host.Send(from, wire.DataLane, &v.loadReply)
		v.loadReply.Copy = versioned.Copy{}
	default:
		v.queueRead(&Read{
			Partition: uint32(partition), Key: message.Key,
			request: requestID{from: from, kind: KindLoadRequest, claim: message.Claim},
			load:    *message, held: held, queuedAt: v.host.Now().Monotonic,
		})
	}
}

// LoadRequest asks a voter for its copy (R4).
type LoadRequest struct {
	Claim
	// OmitsValue asks only for the copy's header.
	OmitsValue bool
	// Kept, if not zero, does so only if the copy has that version (H26).
	Kept versioned.Version
}

// Kind implements wire.Message.
func (*LoadRequest) Kind() wire.Kind { return KindLoadRequest }

// Code implements wire.Codable.
func (m *LoadRequest) Code(c *wire.Codec) {
	m.Claim.Code(c)
	wire.Bool(c, &m.OmitsValue)
	if c.Version() >= 6 {
		m.Kept.Code(c)
	}
}

// LoadReply answers the request that it repeats.
type LoadReply struct {
	LoadRequest
	Found bool
	Copy  versioned.Copy
	Marks clustermap.DiskMarks
	// ReadTime is for how long the request has waited for the disk, with the queue of reads (B18).
	ReadTime time.Duration
}

// Kind implements wire.Message.
func (*LoadReply) Kind() wire.Kind { return KindLoadReply }

// Code implements wire.Codable.
func (m *LoadReply) Code(c *wire.Codec) {
	m.LoadRequest.Code(c)
	wire.Bool(c, &m.Found)
	m.Copy.Code(c)
	if m.Marks.Code(c); c.Version() >= wire.Format7 {
		wire.Int(c, &m.ReadTime)
	}
}

package replication

import (
	"container/heap"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// A load needs the versions of a read quorum, but only the value of the highest
// (R4). So it first asks no more voters than a quorum, and only one of them for
// its value. The other, the witness, answers from its index. See
// journal/design/takeovers.md.

// loadState is the part of a request that only a load uses.
type loadState struct {
	// witness is the voter that is asked only for its header, or 0.
	witness clustermap.Incarnation
	// found is set once request.copied is the highest copy in the replies so far,
	// and lacksValue while that copy is the witness's.
	found, lacksValue bool
	// asksAllVoters is set once a witness has held the highest version.
	asksAllVoters bool
}

// Load reads key from a read quorum, for an owner with the given sequence. The
// caller must write the result back before it uses it (R4).
func (c *Client) Load(key string, sequence uint64) {
	c.startKeyRequest(c.writesAndLoads, request{kind: loadKind, key: key, sequence: sequence})
}

// planLoad discards the replies of an earlier attempt, and chooses the spare and
// the witness.
func (c *Client) planLoad(load *request, now time.Duration) {
	load.copied, load.spare, load.loadState = versioned.Copy{}, 0, loadState{asksAllVoters: load.asksAllVoters}
	if load.asksAllVoters || c.config.HedgeTimeout == 0 {
		return
	}
	configuration := c.getConfiguration(load)
	load.spare = c.chooseSpare(load, now)
	var buffer [8]clustermap.Incarnation
	asked := slices.DeleteFunc(c.appendTargets(buffer[:0], load), func(voter clustermap.Incarnation) bool { return voter == load.spare })
	if len(asked) != 2 {
		return
	}
	// The value comes from the more responsive voter, or else from this node if possible.
	// Otherwise the sequence spreads the reads.
	other := asked[load.sequence%2]
	if first, second := c.classifyVoter(asked[0]), c.classifyVoter(asked[1]); first != second {
		if other = asked[0]; second > first {
			other = asked[1]
		}
	} else if index := slices.Index(asked, c.self); index >= 0 {
		other = asked[1-index]
	}
	if clustermap.ReadQuorumSize(len(configuration.Voters)) == 1 {
		load.spare = other
	} else {
		load.witness = other
	}
}

func (c *Client) handleLoadReply(from clustermap.Incarnation, reply *LoadReply) {
	load := c.writesAndLoads[reply.Key]
	if load == nil || load.kind == writeKind || load.sequence != reply.Sequence {
		return
	}
	if load.kind == reloadKind {
		c.handleReloadReply(from, load, reply)
		return
	}
	if isFromEarlierAttempt := reply.OmitsValue && from != load.witness; isFromEarlierAttempt || !c.countReply(load, from, reply.ConfigNumber) {
		return
	}
	if order := reply.Copy.Version.Compare(load.copied.Version); reply.Found && (!load.found || order > 0 || order == 0 && load.lacksValue) {
		load.copied, load.found, load.lacksValue = reply.Copy, true, reply.OmitsValue
	}
	switch {
	case !load.replied.hasReadQuorum(c.getConfiguration(load)):
		c.scheduleHedge(load)
	case load.lacksValue:
		c.stats.RepeatedLoads++
		load.asksAllVoters = true
		c.beginAttempt(load, c.sender.Now().Monotonic)
		heap.Fix(&c.queue, load.queueIndex)
	default:
		copied, found := load.copied, load.found
		c.finishedLoads[load.key] = finishedLoad{sequence: load.sequence, number: load.number, highest: copied.Header}
		c.completeRequest(load)
		c.stats.Loads++
		c.listener.OnLoaded(reply.Key, reply.Sequence, copied, found)
	}
}

// handleLoad answers with every accepted write, synced or not (R1). It runs again
// with readCopy set once the value has been read, and once more if a write has
// replaced that copy. So the checks and the reply are always one step.
func (v *Voter) handleLoad(from clustermap.Incarnation, message *LoadRequest, readCopy *versioned.Copy) {
	partition := v.clusterMap.HashKey(message.Key)
	configuration := v.checkConfigNumber(from, partition, message.ConfigNumber)
	if configuration == nil || !v.servesReads(configuration) {
		return
	}
	held, found := v.store.GetHeader(uint32(partition), message.Key)
	if held.Version.Sequence < message.Sequence {
		v.trackLoad(partition, message.Claim, found)
	}
	switch {
	case !v.checkSequence(from, message.Claim, held):
	case !found || message.OmitsValue:
		v.host.Send(from, wire.DataLane, &LoadReply{LoadRequest: *message, Found: found, Copy: versioned.Copy{Header: held}})
	case readCopy != nil && readCopy.Version == held.Version:
		v.host.Send(from, wire.DataLane, &LoadReply{LoadRequest: *message, Found: true, Copy: *readCopy})
	default:
		v.copies.loadCount++
		v.queueRead(&Read{
			Partition: uint32(partition), Key: message.Key,
			request: requestID{from: from, kind: KindLoadRequest, claim: message.Claim},
			resume:  func(copied *versioned.Copy) { v.handleLoad(from, message, copied) },
		})
	}
}

// LoadRequest asks a voter for its copy (R4).
type LoadRequest struct {
	Claim
	// OmitsValue asks only for the copy's header.
	OmitsValue bool
}

// Kind implements wire.Message.
func (*LoadRequest) Kind() wire.Kind { return KindLoadRequest }

// Code implements wire.Codable.
func (m *LoadRequest) Code(c *wire.Codec) {
	m.Claim.Code(c)
	wire.Bool(c, &m.OmitsValue)
}

// LoadReply answers the request that it repeats.
type LoadReply struct {
	LoadRequest
	Found bool
	Copy  versioned.Copy
}

// Kind implements wire.Message.
func (*LoadReply) Kind() wire.Kind { return KindLoadReply }

// Code implements wire.Codable.
func (m *LoadReply) Code(c *wire.Codec) {
	m.LoadRequest.Code(c)
	wire.Bool(c, &m.Found)
	m.Copy.Code(c)
}

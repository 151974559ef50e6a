package replication

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file confirms the reads of one record, where the read barrier cannot (O25).

// ConfirmRequest asks a replica whether it would accept a write (O7).
type ConfirmRequest struct {
	Claim
	ID uint64
}

// Kind implements wire.Message.
func (*ConfirmRequest) Kind() wire.Kind { return KindConfirmRequest }

// Code implements wire.Codable.
func (m *ConfirmRequest) Code(c *wire.Codec) {
	m.Claim.Code(c)
	wire.Uint(c, &m.ID)
}

// ConfirmReply accepts the request that it repeats.
type ConfirmReply struct{ ConfirmRequest }

// Kind implements wire.Message.
func (*ConfirmReply) Kind() wire.Kind { return KindConfirmReply }

// Confirm asks a write quorum whether this node still owns key under sequence
// (O7). id must be fresh. It replaces an outstanding confirmation of key.
func (c *Client) Confirm(key string, sequence, id uint64) {
	c.startKeyRequest(c.confirmations, request{kind: confirmKind, key: key, sequence: sequence, id: id})
}

// CancelConfirmation stops the confirmation of key, if there is one.
func (c *Client) CancelConfirmation(key string) {
	if outstanding := c.confirmations[key]; outstanding != nil {
		c.removeRequest(outstanding)
	}
}

func (c *Client) handleConfirmReply(from clustermap.Incarnation, reply *ConfirmReply) {
	confirmation := c.confirmations[reply.Key]
	if confirmation == nil || confirmation.id != reply.ID || confirmation.sequence != reply.Sequence {
		return
	}
	if c.countReply(confirmation, from, reply.ConfigNumber) && confirmation.replied.isComplete(c.getConfiguration(confirmation)) {
		c.completeRequest(confirmation)
		c.stats.Confirmations++
		c.listener.OnConfirmed(reply.Key, reply.ID)
	}
}

// handleConfirm applies the checks of a write, and stores nothing (O7).
func (v *Voter) handleConfirm(from clustermap.Incarnation, message *ConfirmRequest) {
	partition := v.clusterMap.HashKey(message.Key)
	configuration := v.checkConfigNumber(from, partition, message.ConfigNumber)
	if configuration == nil || !v.servesWrites(configuration) {
		return
	}
	if held, _ := v.getHeader(partition, message.Key); v.checkSequence(from, message.Claim, held) {
		v.host.Send(from, wire.DataLane, &ConfirmReply{ConfirmRequest: *message})
	}
}

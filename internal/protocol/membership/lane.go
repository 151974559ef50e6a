package membership

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// ChooseLane returns the lane for message. current may be nil. In a large cluster, what any member may
// send to any other takes the data lane, which is already connected. A poll of all members (M20) would
// otherwise begin with a handshake for each, on a node that is already late for its lease.
func ChooseLane(current *clustermap.Map, message wire.Message) wire.Lane {
	switch message.(type) {
	case *messages.ContactMessage, *messages.AbsenceRequest, *messages.AbsenceReply:
		if current.GetSizeFactor() > 1 {
			return wire.DataLane
		}
	}
	return wire.ControlLane
}

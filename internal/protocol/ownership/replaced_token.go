package ownership

import (
	"cmp"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// replacedToken is the stored form of tokenState.Inherited. Formats 4 and 5 could
// store a chain of up to eight, oldest first, in order to undo failed acquires.
type replacedToken struct {
	State tokenState
	// IsFinal is set if State must never become valid again.
	IsFinal bool
}

func (r *replacedToken) Code(c *wire.Codec) {
	// These served only to restore State.
	var holder, generation uint64
	var hasMissedExpiry bool
	r.State.Code(c)
	r.State.codeFormat4(c)
	wire.Uint(c, &holder)
	wire.Uint(c, &generation)
	wire.Bool(c, &r.IsFinal)
	wire.Bool(c, &hasMissedExpiry)
}

// encodeInherited returns a chain of at most one token, which no release restores.
func encodeInherited(events requestedEvents) []replacedToken {
	if events == (requestedEvents{}) {
		return nil
	}
	state := tokenState{
		Token: cmp.Or(events.LossToken, events.ExpiryToken), EndReason: clientapi.TakenOver,
		Options: clientapi.TokenOptions{GracePeriod: events.GracePeriod, ReportsLoss: events.LossToken != 0, LossData: events.LossData},
	}
	state.setExpiryToken(events.ExpiryToken)
	return []replacedToken{{State: state, IsFinal: true}}
}

// decodeInherited collapses chain as the acquires that stored it would now (H22).
func decodeInherited(chain []replacedToken) (events requestedEvents, isRevocable bool) {
	for index := range chain {
		events, isRevocable = events.withDefaults(chain[index].State.getOwnEvents()), isRevocable || !chain[index].IsFinal
	}
	return events, isRevocable
}

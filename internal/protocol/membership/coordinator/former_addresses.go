package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// A node that was paused or cut off while all of its peers moved knows no address
// of the cluster. Its own has not changed, so the leader contacts it there (M7).

const (
	maxFormerAddresses = 256
	// FormerAddressLifetime is for how long the leader contacts the address of an expelled member.
	FormerAddressLifetime = 24 * time.Hour
)

// formerAddress is the address of an expelled stable member whose process may still run.
type formerAddress struct {
	Address string
	// ExpelledAt is the committed cluster time of the expulsion, or 0 if there was none.
	ExpelledAt time.Duration
}

func (f *formerAddress) Code(c *wire.Codec) {
	wire.String(c, &f.Address)
	wire.Int(c, &f.ExpelledAt)
}

// updateFormerAddresses runs before change is applied to the map.
func (s *State) updateFormerAddresses(change *messages.MapChange) {
	for index, incarnation := range change.Delta.Removed {
		reason := change.Reasons[index]
		if member := s.Map.FindMember(incarnation); member != nil && member.IsStable() && reason != clustermap.ReasonLeft && reason != clustermap.ReasonExited {
			s.FormerAddresses = append(s.FormerAddresses, formerAddress{member.Address, s.Committed.Time})
		}
	}
	s.FormerAddresses = slices.DeleteFunc(s.FormerAddresses[max(0, len(s.FormerAddresses)-maxFormerAddresses):], func(former formerAddress) bool {
		return slices.ContainsFunc(change.Delta.Members, func(member clustermap.Member) bool { return member.Address == former.Address })
	})
}

// expireFormerAddresses runs after CommittedTime has changed.
func (s *State) expireFormerAddresses() {
	for index := range s.FormerAddresses {
		s.FormerAddresses[index].ExpelledAt = cmp.Or(s.FormerAddresses[index].ExpelledAt, s.Committed.Time)
	}
	s.FormerAddresses = slices.DeleteFunc(s.FormerAddresses, func(former formerAddress) bool {
		return s.Committed.Time-former.ExpelledAt > FormerAddressLifetime
	})
}

package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
)

type encodedState struct{ State }

func (s *encodedState) Code(c *wire.Codec) { s.CodeTail(c, false) }

func TestEveryCombinationOfOptionalFieldsIsDecoded(t *testing.T) {
	setters := []func(*State){
		func(s *State) { s.Token.LossToken = 3 },
		func(s *State) { s.Token.SuspendedIdleTimeout = 1000 },
		func(s *State) { s.Token.ExpiryToken = 2 },
		func(s *State) { s.Token.ArrivedAt = 1_800_000_000_000 },
		func(s *State) { s.Token.Inherited.ExpiryToken = 1 },
		func(s *State) { s.Token.Unproven, s.Token.DeliveredToken = Unproven{Token: 5, Process: 7}, 1 },
		func(s *State) { s.Token.Unproven, s.Token.DiscardedExpiryToken = Unproven{Token: 5, Process: 7}, 3 },
		func(s *State) {
			s.Token.Inherited.LossToken, s.Token.Inherited.LossData, s.Token.Inherited.GracePeriod = 4, "will", time.Second
		},
		func(s *State) {
			s.Events.List = append(s.Events.List, PendingEvent{ID: clientapi.EventID{Token: 1}, ExpiresAt: 9})
		},
		func(s *State) {
			s.Events.List = append(s.Events.List, PendingEvent{ID: clientapi.EventID{Token: 2}, DueAt: 8})
		},
	}
	for combination := range 1 << len(setters) {
		expected := encodedState{State{Token: Token{Token: 5}}}
		for index, set := range setters {
			if combination>>index&1 == 1 {
				set(&expected.State)
			}
		}

		var decoded encodedState
		require.NoError(t, wire.Decode(wire.Append(nil, &expected), &decoded))

		require.Equal(t, expected.Token, decoded.Token)
		require.ElementsMatch(t, expected.Events.List, decoded.Events.List)
		require.False(t, decoded.IsRevocable)
	}
}

// format5Chain is the encoding of format 5 for a token that may still be undone.
type format5Chain struct {
	latest   Token
	replaced []replacedToken
}

func (f *format5Chain) Code(c *wire.Codec) {
	f.latest.codeFormat3(c)
	new(PendingEvents).codeFormat3(c)
	f.latest.codeFormat4(c)
	wire.Slice(c, &f.replaced, wire.Struct)
}

func TestChainOfFormat5KeepsEachLossEventUntilItsDiscard(t *testing.T) {
	stored := format5Chain{latest: Token{Token: 4}, replaced: []replacedToken{
		{Token: Token{Token: 1, Options: clientapi.TokenOptions{ReportsExpiry: true}}, IsFinal: true},
		{Token: Token{Token: 2, Options: clientapi.TokenOptions{ReportsLoss: true, LossData: "second"}}},
		{Token: Token{Token: 3, Options: clientapi.TokenOptions{ReportsLoss: true, LossData: "third", ReportsExpiry: true}}},
	}}

	var decoded encodedState
	require.NoError(t, wire.Decode(wire.Append(nil, &stored), &decoded))

	require.True(t, decoded.IsRevocable)
	require.Equal(t, RequestedEvents{LossToken: 3, LossData: "third", ExpiryToken: 1}, decoded.Token.Inherited)
	var again encodedState
	require.NoError(t, wire.Decode(wire.Append(nil, &decoded), &again))
	require.Equal(t, decoded.Token, again.Token)
	decoded.Token.discardInChain(3)
	require.Equal(t, Token{Token: 4, Inherited: RequestedEvents{LossToken: 2, LossData: "second", ExpiryToken: 1}}, decoded.Token)
}

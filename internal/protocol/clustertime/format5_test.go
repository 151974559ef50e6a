package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

type commitClocks struct{ Commit }

func (m *commitClocks) Code(c *wire.Codec) { m.CodeClocks(c) }

func TestFormat5KeepsLeadOfMostClocks(t *testing.T) {
	committed := commitClocks{Commit{Clocks: []ClockState{{"a", time.Hour, true, Boot{}}, {"b", 0, true, Boot{}}, {"c", 2 * time.Hour, true, Boot{}}}}}
	var decoded commitClocks
	require.NoError(t, wire.DecodeVersioned(wire.EncodeVersioned(5, &committed), 5, &decoded))
	require.Equal(t, ClockState{Name: "b", Offset: time.Hour}, decoded.findClock("b"))
}

func TestGrantCarriesWaitOrSurveyInEveryFormat(t *testing.T) {
	for version := uint32(wire.MinVersion); version <= wire.Version; version++ {
		for _, grant := range []Grant{
			{Wait: Wait{AwaitsCorrection, 2 * time.Hour, time.Hour}},
			{Time: time.Hour, Survey: Survey{MedianOffset: time.Second, WrongCount: 2}},
		} {
			var decoded Grant
			require.NoError(t, wire.DecodeVersioned(wire.EncodeVersioned(version, &grant), version, &decoded))
			require.Equal(t, grant, decoded)
		}
	}
}

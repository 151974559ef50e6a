package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

func TestVoterInputIncludesOnlyTheMarkersOfTheDataLane(t *testing.T) {
	for message, expected := range map[wire.Message]bool{
		&replication.WriteRequest{}:                      true,
		&replication.LoadRequest{}:                       true,
		&health.Ping{Lane: wire.DataLane}:                true,
		&health.Ping{Lane: wire.DataLane, IsReply: true}: false,
		&health.Ping{Lane: wire.ControlLane}:             false,
		&health.Ping{Lane: wire.DataLane, TestedAt: 1}:   false,
		&replication.FetchRequest{}:                      false,
		&replication.WriteReply{}:                        false,
	} {
		require.Equal(t, expected, IsVoterInput(wire.AppendFrame(nil, wire.Header{Version: wire.Version}, message)), "%#v", message)
	}
	require.False(t, IsVoterInput(nil))
	require.False(t, IsVoterInput([]byte{byte(health.KindPing)}))
}

package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

func TestVoterInputIncludesOnlyTheProbesOfTheDataLane(t *testing.T) {
	for message, expected := range map[wire.Message]bool{
		&replication.WriteRequest{}:               true,
		&replication.LoadRequest{}:                true,
		&replication.ProxiedReply{}:               true,
		&ping{Lane: wire.DataLane}:                true,
		&ping{Lane: wire.DataLane, IsReply: true}: false,
		&ping{Lane: wire.ControlLane}:             false,
		&replication.FetchRequest{}:               false,
		&replication.WriteReply{}:                 false,
	} {
		require.Equal(t, expected, IsVoterInput(wire.AppendFrame(nil, wire.Header{}, message)), "%#v", message)
	}
	require.False(t, IsVoterInput(nil))
	require.False(t, IsVoterInput([]byte{byte(pingKind)}))
}

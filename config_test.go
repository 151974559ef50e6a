package roamkv

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpacesAroundZoneAndJoinAddressesAreIgnored(t *testing.T) {
	resolved, err := Config{DataDir: "data", CredentialsDir: "credentials", Zone: "rack-a\r\n", Join: []string{"a:7400", " b:7400"}}.resolve()
	require.NoError(t, err)
	require.Equal(t, "rack-a", resolved.Zone)
	require.Equal(t, []string{"a:7400", "b:7400"}, resolved.Join)
}

func TestEphemeralNodeNeedsJoinButNoDirectoryOrName(t *testing.T) {
	config := Config{Ephemeral: true, CredentialsDir: "credentials"}
	require.ErrorContains(t, config.Validate(), "Join is required")
	config.Join = []string{"a:7400"}
	first, err := config.resolve()
	require.NoError(t, err)
	second, err := config.resolve()
	require.NoError(t, err)
	require.NotEqual(t, first.Name, second.Name)
	require.Len(t, generateEphemeralName(strings.Repeat("h", 2*maxNameBytes)), maxNameBytes)
	require.ErrorContains(t, CreateCluster(config, ClusterOptions{Nodes: 1}), "only a stable node")
}

func TestAddressesThatCannotBeDialedAreRefused(t *testing.T) {
	for _, address := range []string{"a:74000", "a:7400.", "a b:7400"} {
		config := Config{DataDir: "data", CredentialsDir: "credentials", AdvertiseAddress: address, Join: []string{address}}
		require.ErrorContains(t, config.Validate(), "AdvertiseAddress has", address)
		require.ErrorContains(t, config.Validate(), "Join has", address)
	}
}

func TestOnlyDefaultNodesPerVoterHasMinVoterCount(t *testing.T) {
	for nodesPerVoter, expectedCount := range map[int]uint32{0: 48, 2: 0} {
		settings, err := ClusterOptions{NodesPerVoter: nodesPerVoter}.resolve()
		require.NoError(t, err)
		require.EqualValues(t, 2, settings.NodesPerVoter)
		require.Equal(t, expectedCount, settings.MinVoterCount)
	}
}

package roamkv

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpacesAroundZoneAndJoinAddressesAreIgnored(t *testing.T) {
	resolved, err := Config{DataDir: "data", CredentialsDir: "credentials", Zone: "rack-a\r\n", Join: []string{"a:7400", " b:7400"}}.resolve()
	require.NoError(t, err)
	require.Equal(t, "rack-a", resolved.Zone)
	require.Equal(t, []string{"a:7400", "b:7400"}, resolved.Join)
}

func TestAddressesThatCannotBeDialedAreRefused(t *testing.T) {
	for _, address := range []string{"a:74000", "a:7400.", "a b:7400"} {
		config := Config{DataDir: "data", CredentialsDir: "credentials", AdvertiseAddress: address, Join: []string{address}}
		require.ErrorContains(t, config.Validate(), "AdvertiseAddress has", address)
		require.ErrorContains(t, config.Validate(), "Join has", address)
	}
}

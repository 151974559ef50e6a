package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZoneIsCheckedOnlyIfUnsetAndReachableFromOtherHosts(t *testing.T) {
	for address, isReachable := range map[string]bool{"edge-4:7400": true, "192.0.2.1:7400": true, "127.0.0.2:7400": false, "[::1]:7400": false, "localhost:7400": false} {
		for _, zone := range []string{"", "rack-a"} {
			config, err := Config{Zone: zone}.buildCoreConfig("cluster", address)
			require.NoError(t, err)
			require.NotEmpty(t, config.Membership.Zone)
			require.Equal(t, isReachable && zone == "", config.Membership.HasDefaultZone, "address %s, zone %q", address, zone)
		}
	}
}

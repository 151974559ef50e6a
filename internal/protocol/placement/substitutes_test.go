package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// K940: n4 is alone in z2, so its first substitutes are in the zones of the other voters.
func TestJoinerOfMissingZoneReplacesSubstitute(t *testing.T) {
	for _, demotion := range []clustermap.Demotion{clustermap.Slow, clustermap.SlowDisk} {
		for _, joinsDuringReservation := range []bool{true, false} {
			for _, zone := range []string{"z2", "z3"} {
				c := newSettledCluster(t, 5, 2, 8)
				c.setDemotion("n4", demotion)
				if !joinsDuringReservation {
					c.setDemotion("n4", demotion|clustermap.Persistent)
				}
				c.runUntilStable()
				require.Equal(t, 2, c.countFewestZones())

				c.apply(Input{Joiners: []Joiner{{Name: "n5", Zone: zone}}})
				c.runUntilStable()
				c.setDemotion("n4", demotion|clustermap.Persistent)
				c.runUntilStable()
				require.Equal(t, 8, c.countReplicasByName()["n5"], "demotion %s, joinsDuringReservation %t, zone %s", demotion, joinsDuringReservation, zone)
				require.Equal(t, settledHealth, Diagnose(c.current))
			}
		}
	}
}

package faulttest

import (
	"context"
	"strings"
	"testing"
)

func TestOnlyRelayIsNotSafeToStop(t *testing.T) {
	runScenario(t, clusterOptions{nodeCount: 3}, func(c *cluster) {
		first, second, relay := c.nodes[:1], c.nodes[1:2], c.nodes[2]
		c.network.setLinks(first, second, linkDelaying)
		c.network.setLinks(second, first, linkDelaying)
		c.waitUntil("safe-to-stop names the broken link", func() bool {
			ctx, cancel := context.WithTimeout(c.t.Context(), safetyTimeout)
			defer cancel()
			safety, err := relay.process.Load().admin.CheckSafeToStop(ctx, nil)
			return err == nil && !safety.IsSafe && strings.Contains(safety.Reason, "no node could relay")
		})
	})
}

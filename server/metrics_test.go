package server_test

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/roamkvtest"
	"github.com/roamkv/roamkv/server"
)

func TestCollectorJoinsRegistryOfApplication(t *testing.T) {
	cluster, registry := roamkvtest.Start(t, roamkvtest.Options{}), prometheus.NewPedanticRegistry()
	registry.MustRegister(collectors.NewGoCollector())
	for index := range cluster.Len() {
		listeners, err := server.Listen(cluster.Node(index), server.Config{})
		require.NoError(t, err)
		prometheus.WrapRegistererWith(prometheus.Labels{"node": cluster.Config(index).Name}, registry).MustRegister(listeners.Collector())
	}
	gatherByNode := func(name string) map[string]float64 {
		families, err := registry.Gather()
		require.NoError(t, err)
		values := map[string]float64{}
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if strings.TrimPrefix(family.GetName(), "roamkv_") == name {
					values[metric.GetLabel()[0].GetValue()] = metric.GetGauge().GetValue()
				}
			}
		}
		return values
	}
	_, err := cluster.Node(1).Acquire(t.Context(), "key")
	require.NoError(t, err)
	require.Equal(t, map[string]float64{"node-0": 0, "node-1": 1, "node-2": 0}, gatherByNode("handles"))
	cluster.StopAll()
	require.Equal(t, map[string]float64{"node-0": 0, "node-1": 0, "node-2": 0}, gatherByNode("ready"))
}

package admin_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/resp"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// listDashboardQueries returns, for each query, one that has the value 1 if the query has a series with the labels of its legend.
func listDashboardQueries(t *testing.T) (queries []string) {
	content, err := os.ReadFile("../../../deploy/grafana/roamkv.json")
	require.NoError(t, err)
	var dashboard struct {
		Templating struct {
			List []struct{ Type, Query string }
		}
		Panels []struct {
			Title   string
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	require.NoError(t, json.Unmarshal(content, &dashboard))
	addQuery := func(expression, label string) {
		expression = strings.NewReplacer("$job", "roamkv", "$instance", ".*", "$__rate_interval", "5m").Replace(expression)
		if label != "" {
			expression = fmt.Sprintf("(%s) unless on(%s) vector(1)", expression, label)
		}
		queries = append(queries, "group("+expression+")")
	}
	for _, variable := range dashboard.Templating.List {
		if variable.Type == "query" {
			arguments := regexp.MustCompile(`^label_values\((.+), (\w+)\)$`).FindStringSubmatch(variable.Query)
			require.NotNil(t, arguments, variable.Query)
			addQuery(arguments[1], arguments[2])
		}
	}
	require.NotEmpty(t, dashboard.Panels)
	for _, panel := range dashboard.Panels {
		require.NotEmpty(t, panel.Targets, panel.Title)
		for _, target := range panel.Targets {
			_, label, _ := strings.Cut(strings.TrimSuffix(target.LegendFormat, "}}"), "{{")
			addQuery(target.Expr, label)
		}
	}
	return queries
}

func TestDashboardQueriesReturnSeriesOfRealMetrics(t *testing.T) {
	promtool, cluster := resptest.FindProgram(t, "promtool"), testcluster.Start(t, testcluster.Options{Nodes: 1})
	_, metrics := sendRequest(t, startServer(t, cluster, admin.Config{GetClientStats: func() resp.Stats { return resp.Stats{} }}), "GET /metrics")
	var series, checks []any
	for _, sample := range regexp.MustCompile(`(?m)^(\w+)(?:\{(.*)\})? (\S+)$`).FindAllStringSubmatch(metrics, -1) {
		series = append(series, map[string]string{
			"series": fmt.Sprintf(`%s{job="roamkv",instance="node",%s}`, sample[1], sample[2]), "values": sample[3] + " " + sample[3],
		})
	}
	for _, query := range listDashboardQueries(t) {
		checks = append(checks, buildCheck(query, 1))
	}
	requirePromQLResults(t, promtool, series, checks)
}

func TestDashboardIgnoresNodeWithoutLease(t *testing.T) {
	var series, checks []any
	// Each metric has the value of a member, and that of a node that is cut off or has not joined.
	for name, values := range map[string][2]int{
		"lease_valid": {1, 0}, "cluster_healthy": {1, 0}, "tolerated_failures": {2, 0}, "members": {3, 4},
		"partitions_unavailable": {0, 1}, "partitions_degraded": {0, 1}, "partitions_reconfiguring": {0, 1},
	} {
		for index, value := range values {
			series = append(series, map[string]string{"series": fmt.Sprintf(`roamkv_%s{job="roamkv",instance="%d"}`, name, index), "values": fmt.Sprint(value, " ", value)})
		}
		for _, query := range listDashboardQueries(t) {
			if name != "lease_valid" && strings.Contains(query, "roamkv_"+name+"{") {
				checks = append(checks, buildCheck(strings.TrimPrefix(query, "group"), values[0]))
			}
		}
	}
	require.Len(t, checks, 7)
	requirePromQLResults(t, resptest.FindProgram(t, "promtool"), series, checks)
}

func buildCheck(query string, expected int) any {
	return map[string]any{"expr": query, "eval_time": "1m", "exp_samples": []any{map[string]any{"labels": "{}", "value": expected}}}
}

func requirePromQLResults(t *testing.T, promtool string, series, checks []any) {
	// JSON is valid YAML.
	content, err := json.Marshal(map[string]any{"tests": []any{map[string]any{"interval": "1m", "input_series": series, "promql_expr_test": checks}}})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "dashboard_test.yml")
	require.NoError(t, os.WriteFile(path, content, 0o600))

	output, err := exec.CommandContext(t.Context(), promtool, "test", "rules", path).CombinedOutput()

	require.NoError(t, err, "%s", output)
}

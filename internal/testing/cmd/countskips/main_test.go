package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const events = `
{"Action":"output","Package":"p","Test":"TestOpen","Output":"    open_test.go:7: expected failure, known issue K1: symptom\n"}
{"Action":"output","Package":"p","Test":"TestOpen","Output":"    open_test.go:3: a cleanup logs\n"}
{"Action":"skip","Package":"p","Test":"TestOpen"}
{"Action":"output","Package":"p","Test":"TestPasses","Output":"    a_test.go:7: anything\n"}
{"Action":"pass","Package":"p","Test":"TestPasses"}
{"Action":"skip","Package":"without/tests"}
`

const unlistedEvents = `
{"Action":"output","Package":"p","Test":"TestExcused","Output":"    a_test.go:9: a stall can explain it\n"}
{"Action":"skip","Package":"p","Test":"TestExcused"}
{"Action":"skip","Package":"p","Test":"TestSilent"}
`

func TestOnlyListedSkipsPass(t *testing.T) {
	text, err := os.ReadFile("../../../../.ci/skip-reasons")
	require.NoError(t, err)
	reasons, err := parseReasons(string(text))
	require.NoError(t, err)

	skipped, output := report{}, new(strings.Builder)
	require.NoError(t, skipped.addEvents(strings.NewReader(events), reasons))
	require.NoError(t, skipped.write(output))
	require.Equal(t, "skipped (open bug) p.TestOpen: expected failure, known issue K1: symptom\n1 skips: open bug\n", output.String())

	require.NoError(t, skipped.addEvents(strings.NewReader(unlistedEvents), reasons))
	require.EqualError(t, skipped.write(output), "2 skips have no listed reason")
	require.Contains(t, output.String(), "p.TestExcused: a stall can explain it")
}

func TestMalformedReasonIsRefused(t *testing.T) {
	for _, line := range []string{"no category", "category: ("} {
		_, err := parseReasons(line)
		require.ErrorContains(t, err, line)
	}
}

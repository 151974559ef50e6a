package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// newLinkSurvey has a member for each letter of names. Each word of brokenLinks is a pair, which only its first end reports.
func newLinkSurvey(names, brokenLinks string) memberSurvey {
	survey := memberSurvey{corrected: clustermap.New(clustermap.Settings{PartitionCount: 1}), reports: map[string]*monitor.Report{}}
	for index, name := range strings.Split(names, "") {
		member := clustermap.Member{Incarnation: clustermap.Incarnation(index + 1), Name: name, Zone: name}
		survey.corrected.Members, survey.reports[name] = append(survey.corrected.Members, member), new(monitor.Report)
	}
	partition := &clustermap.Partition{ConfigNumber: 1}
	for _, member := range survey.corrected.Members[:3] {
		partition.Voters = append(partition.Voters, member.MakeReplica())
	}
	survey.corrected.Partitions[0] = partition
	for pair := range strings.FieldsSeq(brokenLinks) {
		survey.reports[pair[:1]].BrokenLinks = append(survey.reports[pair[:1]].BrokenLinks, pair[1:])
	}
	return survey
}

func TestStopKeepsRelayForEachBrokenLink(t *testing.T) {
	for _, test := range []struct {
		names, brokenLinks, stopping, leaving string
		isSafe                                bool
	}{
		{"abc", "", "c", "", true},
		{"abc", "ab", "c", "", false},
		{"abc", "ab", "a", "", true},
		{"abc", "ab", "b", "", true},
		{"abc", "ax", "c", "", true},
		{"abcd", "ab", "c", "", true},
		{"abcd", "ab", "cd", "", false},
		{"abcd", "ab", "c", "d", false},
		{"abcd", "ab db", "c", "", false},
		{"abcd", "ab ad", "c", "", false},
	} {
		survey := newLinkSurvey(test.names, test.brokenLinks)
		survey.leavingNames = strings.Split(test.leaving, "")
		require.Equal(t, test.isSafe, survey.checkRelays(strings.Split(test.stopping, "")) == nil, "%+v", test)
	}
}

func TestDrainKeepsRelayForEachBrokenLink(t *testing.T) {
	survey := newLinkSurvey("abcde", "ab ae db de")
	require.ErrorContains(t, checkStateAfterDrain(survey, "c"), "no node could relay")
	require.NoError(t, checkStateAfterDrain(survey, "a"))
}

func TestStopLeavesNoMemberInMinority(t *testing.T) {
	for _, test := range []struct {
		names, brokenLinks, stopping, leaving string
		isSafe                                bool
	}{
		{"abcdef", "ab ad af", "c", "", false},
		{"abcdef", "ba da fa", "c", "", false},
		{"abcdef", "ab ad af", "b", "", true},
		{"abcdef", "ab ad af", "a", "", true},
		{"abcdef", "ab ba ad da", "c", "", true},
		{"abcdefg", "ab ad af", "c", "", true},
		{"abcdefg", "ab ad af", "cg", "", false},
		{"abcdefg", "ab ad af", "c", "g", false},
	} {
		survey := newLinkSurvey(test.names, test.brokenLinks)
		survey.leavingNames = strings.Split(test.leaving, "")
		if err := survey.checkRelays(strings.Split(test.stopping, "")); test.isSafe {
			require.NoError(t, err, "%+v", test)
		} else {
			require.ErrorContains(t, err, `"a" would resign`, "%+v", test)
		}
	}
	require.ErrorContains(t, checkStateAfterDrain(newLinkSurvey("abcdef", "ab ad af"), "c"), `"a" would resign`)
}

package knownissue

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type fakeTest struct{ outcome string }

func (*fakeTest) Helper() {}

func (f *fakeTest) Fatalf(format string, arguments ...any) {
	f.outcome += "FAIL: " + fmt.Sprintf(format, arguments...)
}

func (f *fakeTest) Skipf(format string, arguments ...any) {
	f.outcome += "SKIP: " + fmt.Sprintf(format, arguments...)
}

func TestOutcomes(t *testing.T) {
	pass := func(t T) { require.Empty(t, "") }
	fail := func(t T) { assert.Empty(t, "symptom") }
	failNow := func(t T) {
		require.Empty(t, "symptom")
		panic("FailNow returned")
	}
	for name, testCase := range map[string]struct {
		mark           func(Test, string, func(T))
		check          func(T)
		strictValue    string
		outcomePattern string
	}{
		"expected failure": {ExpectFailure, fail, "", `(?s)^SKIP: .*K0.*symptom`},
		"FailNow":          {ExpectFailure, failNow, "", `(?s)^SKIP: .*K0.*symptom`},
		"unexpected pass":  {ExpectFailure, pass, "", `^FAIL: .*K0 passed`},
		"allowed failure":  {AllowFailure, fail, "", `(?s)^SKIP: .*K0.*symptom`},
		"allowed pass":     {AllowFailure, pass, "", `^$`},
		"strict":           {AllowFailure, fail, "1", `(?s)^FAIL: .*K0.*symptom`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(StrictVariable, testCase.strictValue)
			var test fakeTest
			testCase.mark(&test, "K0", testCase.check)
			require.Regexp(t, testCase.outcomePattern, test.outcome)
		})
	}
}

package record

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNormalizeKeepsFlags(t *testing.T) {
	require.Equal(t, SetField("name", "value").With(MustSucceed), SetFields("name", "value").With(MustSucceed).Normalize())
}

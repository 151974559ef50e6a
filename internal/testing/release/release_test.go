package release

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// This test is skipped whenever the tests of the upgrade are.
func TestPreviousReleaseIsAvailable(t *testing.T) {
	for commit, formatVersion := range RollableFormats {
		source, err := os.ReadFile(filepath.Join(Extract(t, commit), "internal/model/wire/version.go"))
		require.NoError(t, err)
		require.Contains(t, string(source), fmt.Sprintf("\tVersion = %d\n", formatVersion))
	}
}

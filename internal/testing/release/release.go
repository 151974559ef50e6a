// Package release gives tests the source of earlier releases, from the
// history of this repository.
package release

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// LatestCommit is the fifth and latest release.
	LatestCommit = "581ae35d42a1e64e4757a1e6573890ca1b01c41d"
	// LatestFormatVersion is the newest format of LatestCommit.
	LatestFormatVersion = 6
	// Commit is the fourth release, the oldest one whose clusters can roll to this one.
	Commit = "596ef6667ea8c7b8838bbe4b31e5c44253111d8e"
	// FormatVersion is the newest format of Commit.
	FormatVersion = 5
	// ThirdCommit is the third release.
	ThirdCommit = "54dce993737a6d67783ffa264bbbdc0c70db4db5"
	// SecondCommit is the second release.
	SecondCommit = "d0155760b476df31bf9d392fbc07436bf8459393"
	// FirstCommit is the first release.
	FirstCommit = "57e5915c1bdfc31b70e631f7c9a91b1fa4e4a89c"
)

// RollableFormats maps each release whose clusters can roll to this one to its newest format.
var RollableFormats = map[string]int{Commit: FormatVersion, LatestCommit: LatestFormatVersion}

// RunOnEach runs test in parallel on the files of each earlier release.
func RunOnEach(t *testing.T, test func(t *testing.T, commit, sourceDirectory string)) {
	if testing.Short() {
		t.Skip("builds other programs")
	}
	t.Parallel()
	for _, commit := range []string{FirstCommit, SecondCommit, ThirdCommit, Commit, LatestCommit} {
		t.Run(commit[:7], func(t *testing.T) {
			t.Parallel()
			test(t, commit, Extract(t, commit))
		})
	}
}

// Extract returns a temporary directory with the files of commit. It skips the
// test only if the checkout does not have that commit. Any failure of git fails it.
func Extract(t *testing.T, commit string) (sourceDirectory string) {
	t.Helper()
	rootDirectory := FindRootDirectory(t)
	if _, err := os.Stat(filepath.Join(rootDirectory, ".git")); errors.Is(err, fs.ErrNotExist) {
		t.Skipf("the upgrade from commit %.7s is not tested, because %s is not a git clone", commit, rootDirectory)
	}
	lookup := exec.CommandContext(t.Context(), "git", "-C", rootDirectory, "rev-parse", "--quiet", "--verify", commit+"^{commit}")
	if failure, hasExited := errors.AsType[*exec.ExitError](lookup.Run()); hasExited && failure.ExitCode() == 1 {
		t.Skipf("the upgrade from commit %.7s is not tested, because this clone lacks it; run 'git fetch --unshallow'", commit)
	}
	sourceDirectory, archivePath := t.TempDir(), filepath.Join(t.TempDir(), "release.tar")
	RunCommand(t, rootDirectory, "git", "archive", "--output", archivePath, commit)
	RunCommand(t, sourceDirectory, "tar", "-xf", archivePath)
	return sourceDirectory
}

// FindRootDirectory returns the root of the checkout that is under test.
func FindRootDirectory(t *testing.T) string {
	t.Helper()
	return RunCommand(t, ".", "go", "list", "-m", "-f", "{{.Dir}}", "github.com/roamkv/roamkv")
}

// RunCommand requires a command to succeed in directory, and returns its trimmed output.
func RunCommand(t *testing.T, directory, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir, command.Stderr = directory, t.Output()
	output, err := command.Output()
	require.NoError(t, err, "%s in %s printed: %s", command, directory, output)
	return strings.TrimSpace(string(output))
}

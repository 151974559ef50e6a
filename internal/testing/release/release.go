// Package release gives tests the source of the previous release, from the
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
	// Commit is the previous release.
	Commit = "d0155760b476df31bf9d392fbc07436bf8459393"
	// FormatVersion is the newest format that it supports.
	FormatVersion = 3
)

// Extract returns a temporary directory with the files of Commit. It skips the
// test only if the checkout does not have that commit. Any failure of git fails it.
func Extract(t *testing.T) (sourceDirectory string) {
	t.Helper()
	rootDirectory := FindRootDirectory(t)
	if _, err := os.Stat(filepath.Join(rootDirectory, ".git")); errors.Is(err, fs.ErrNotExist) {
		t.Skipf("the upgrade from commit %.7s is not tested, because %s is not a git clone", Commit, rootDirectory)
	}
	lookup := exec.CommandContext(t.Context(), "git", "-C", rootDirectory, "rev-parse", "--quiet", "--verify", Commit+"^{commit}")
	if failure, hasExited := errors.AsType[*exec.ExitError](lookup.Run()); hasExited && failure.ExitCode() == 1 {
		t.Skipf("the upgrade from commit %.7s is not tested, because this clone lacks it; run 'git fetch --unshallow'", Commit)
	}
	sourceDirectory, archivePath := t.TempDir(), filepath.Join(t.TempDir(), "release.tar")
	RunCommand(t, rootDirectory, "git", "archive", "--output", archivePath, Commit)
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

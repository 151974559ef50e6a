package mutation

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const combinedProgram = `package main

const limit = 3

type counter struct{ total int }

func (c *counter) add(values ...int) {
	for _, value := range values {
		if value > 0 && value <= limit {
			c.total += value
		} else {
			panic(value)
		}
	}
}

func getZero[T any]() (zero T) { return zero }

func ignoreValue(_ int) int { return 7 }

func main() {
	var c counter
	c.add(1, limit)
	print(c.total, getZero[int](), ignoreValue(0))
}
`

func TestCombinationActivatesOneMutation(t *testing.T) {
	rootDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(rootDirectory, "main.go"), []byte(combinedProgram), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(rootDirectory, "go.mod"), []byte("module example\ngo 1.24\n"), 0o600))
	var combination Combination
	addMutation := func(patches ...Patch) int {
		selector, err := combination.Add(rootDirectory, "example", patches)
		require.NoError(t, err)
		return selector
	}
	subtraction := Patch{".", "+=", "-="}
	require.Zero(t, addMutation(subtraction, Patch{".", "limit = 3", "limit = 4"}))
	require.Zero(t, addMutation(subtraction, Patch{".", "return 7", "return 8"}))
	expectedOutputs := map[int]string{
		0:                        "407",
		ProbeSelector:            "reached 4\nreached 1\nreached 2\n407",
		addMutation(subtraction): "-407",
		addMutation(Patch{".", "+=", "="}, Patch{".", "return zero", "return any(5).(T)"}): "357",
	}
	require.Equal(t, 3, addMutation(forceTrue(".", "value > 0")...))
	require.Equal(t, 4, addMutation(forceFalse(".", "value > 0 && value <= limit")...))
	require.Equal(t, 5, addMutation(skipStatement(".", "panic(value)")...))

	overlayPath, err := WriteSources(t.TempDir(), combination.GetSources())
	require.NoError(t, err)
	for selector, expected := range expectedOutputs {
		command := exec.CommandContext(t.Context(), "go", "run", "-overlay", overlayPath, ".")
		command.Dir, command.Env = rootDirectory, append(os.Environ(), fmt.Sprint(SelectorVariable, "=", selector))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, expected, string(output))
	}
}

// Package mutation shows that the tests can fail. Its own tests remove one
// safety rule at a time from the source, through the go command's -overlay
// flag, and require another test or the benchmark's checker to notice. The
// product therefore has no switch that disables a rule.
package mutation

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Patch replaces the only occurrence of Old in a source file with New.
type Patch struct {
	// Path is relative to the rootDirectory of Apply.
	Path     string
	Old, New string
}

// Apply returns the patched contents of each file that patches name, by path
// under rootDirectory. It fails unless each Old occurs exactly once.
func Apply(rootDirectory string, patches []Patch) (map[string]string, error) {
	sources := make(map[string]string)
	for _, patch := range patches {
		path := filepath.Join(rootDirectory, patch.Path)
		source, isLoaded := sources[path]
		if !isLoaded {
			contents, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			source = string(contents)
		}
		if count := strings.Count(source, patch.Old); count != 1 {
			return nil, fmt.Errorf("%s contains %q %d times, expected once", patch.Path, patch.Old, count)
		}
		sources[path] = strings.Replace(source, patch.Old, patch.New, 1)
	}
	return sources, nil
}

// WriteOverlay writes the patched files to outputDirectory, and returns the path
// to pass to the go command's -overlay flag. rootDirectory must be absolute.
func WriteOverlay(rootDirectory, outputDirectory string, patches []Patch) (string, error) {
	sources, err := Apply(rootDirectory, patches)
	if err != nil {
		return "", err
	}
	return WriteSources(outputDirectory, sources)
}

// WriteSources is WriteOverlay for the contents of files, by absolute path.
func WriteSources(outputDirectory string, sources map[string]string) (string, error) {
	replacements := make(map[string]string, len(sources))
	for path, source := range sources {
		replacement := filepath.Join(outputDirectory, strconv.Itoa(len(replacements))+".go")
		if err := os.WriteFile(replacement, []byte(source), 0o600); err != nil {
			return "", err
		}
		replacements[path] = replacement
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o600)
}

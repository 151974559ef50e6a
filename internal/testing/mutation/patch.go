// Package mutation shows that the tests can fail. Its own tests remove one
// safety rule at a time from the source, through the go command's -overlay
// flag, and require another test or the benchmark's checker to notice. The
// product therefore has no switch that disables a rule.
package mutation

import (
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// Patch replaces the only occurrence of Old in Scope with New.
type Patch struct {
	// Scope is the directory of a package, relative to the rootDirectory of Apply. It includes
	// the subpackages and omits tests, so code can move between files. If Old occurs several
	// times there, a suffix narrows it to the functions of one name: "protocol/core#Tick".
	Scope    string
	Old, New string
}

// GetDirectory returns the directory of the patch's package.
func (p Patch) GetDirectory() string {
	directory, _, _ := strings.Cut(p.Scope, "#")
	return directory
}

// Apply returns the patched contents of each file that patches change, by path
// under rootDirectory. It fails unless each Old occurs exactly once.
func Apply(rootDirectory string, patches []Patch) (map[string]string, error) {
	sources := make(map[string]string)
	for _, patch := range patches {
		candidates, err := readPackageSources(filepath.Join(rootDirectory, patch.GetDirectory()))
		if err != nil {
			return nil, err
		}
		count := 0
		for path, original := range candidates {
			source := cmp.Or(sources[path], original)
			offsets, err := patch.listOffsets(path, source)
			if err != nil {
				return nil, err
			}
			if count += len(offsets); len(offsets) > 0 {
				sources[path] = source[:offsets[0]] + patch.New + source[offsets[0]+len(patch.Old):]
			}
		}
		if count != 1 {
			return nil, fmt.Errorf("%s contains %q %d times, expected once", patch.Scope, patch.Old, count)
		}
	}
	return sources, nil
}

// listOffsets returns the offset of each occurrence of Old in source that begins in Scope.
func (p Patch) listOffsets(path, source string) (offsets []int, err error) {
	for start := 0; strings.Contains(source[start:], p.Old); {
		start += strings.Index(source[start:], p.Old)
		offsets, start = append(offsets, start), start+len(p.Old)
	}
	_, functionName, hasFunction := strings.Cut(p.Scope, "#")
	if !hasFunction || len(offsets) == 0 {
		return offsets, nil
	}
	file, err := parseSource(path, source)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(offsets, func(offset int) bool { return file.findFunctionName(offset) != functionName }), nil
}

// findFunctionName returns the name of the function whose declaration contains offset, or "".
func (f *parsedFile) findFunctionName(offset int) string {
	for _, declaration := range f.Decls {
		if function, ok := declaration.(*ast.FuncDecl); ok && f.getOffset(function.Pos()) <= offset && offset < f.getOffset(function.End()) {
			return function.Name.Name
		}
	}
	return ""
}

// packageSources caches the results of readPackageSources by directory.
var packageSources sync.Map

// readPackageSources returns the Go files under directory, without tests, by path.
func readPackageSources(directory string) (map[string]string, error) {
	read, _ := packageSources.LoadOrStore(directory, sync.OnceValues(func() (map[string]string, error) {
		sources := map[string]string{}
		return sources, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case entry.IsDir() && (entry.Name() == "testdata" || entry.Name() == ".git"):
				return fs.SkipDir
			case !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go"):
				return nil
			}
			contents, err := os.ReadFile(path)
			sources[path] = string(contents)
			return err
		})
	}))
	return read.(func() (map[string]string, error))()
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

package mutation

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	// SelectorVariable is the environment variable that activates one mutation of a Combination.
	SelectorVariable = "ROAMKV_MUTATION"
	// ProbeSelector activates none. A program on one goroutine then prints "reached SELECTOR"
	// to standard error for each mutation that could have changed its run.
	ProbeSelector = -1
)

// Combination merges mutations into one build, because compiling a mutation takes much longer
// than testing it. Each changed function gets a patched copy, which it calls if that mutation
// is active. The zero value is empty.
type Combination struct {
	files         map[string]*combinedFile
	mutationCount int
}

// combinedFile is an original file, and what its mutations add to it.
type combinedFile struct {
	*parsedFile
	insertions []insertion
	// copies has the functions to append.
	copies string
}

// insertion precedes the code from start to end.
type insertion struct {
	start, end token.Pos
	text       string
}

// compareInsertions puts an enclosing expression or statement first.
func compareInsertions(a, b insertion) int {
	return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(b.end, a.end))
}

type parsedFile struct {
	*ast.File
	source string
}

func parseSource(path, source string) (*parsedFile, error) {
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	return &parsedFile{file, source}, err
}

func (f *parsedFile) getOffset(position token.Pos) int { return int(position - f.FileStart) }

func (f *parsedFile) getText(from, to token.Pos) string {
	return f.source[f.getOffset(from):f.getOffset(to)]
}

// Add returns the value of SelectorVariable that activates patches. It returns 0 if they need
// a build of their own, because they change more than the bodies of functions.
func (c *Combination) Add(rootDirectory, name string, patches []Patch) (selector int, err error) {
	sources, err := Apply(rootDirectory, patches)
	if err != nil {
		return 0, err
	}
	selector = c.mutationCount + 1
	extended := map[string]*combinedFile{}
	for path, source := range sources {
		file, err := c.cloneFile(path)
		if err != nil {
			return 0, err
		}
		patched, err := parseSource(path, source)
		if err != nil || !file.addCopies(patched, name, selector) {
			return 0, err
		}
		extended[path] = file
	}
	if c.files == nil {
		c.files = map[string]*combinedFile{}
	}
	maps.Copy(c.files, extended)
	c.mutationCount++
	return selector, nil
}

func (c *Combination) cloneFile(path string) (*combinedFile, error) {
	if file := c.files[path]; file != nil {
		return &combinedFile{file.parsedFile, slices.Clone(file.insertions), file.copies}, nil
	}
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	original, err := parseSource(path, string(source))
	return &combinedFile{parsedFile: original}, err
}

// addCopies reports whether patched differs from the original only in functions that formatCall supports.
func (f *combinedFile) addCopies(patched *parsedFile, name string, selector int) bool {
	if len(patched.Decls) != len(f.Decls) {
		return false
	}
	for index, declaration := range patched.Decls {
		if patched.getText(declaration.Pos(), declaration.End()) == f.getText(f.Decls[index].Pos(), f.Decls[index].End()) {
			continue
		}
		before, wasFunction := f.Decls[index].(*ast.FuncDecl)
		after, isFunction := declaration.(*ast.FuncDecl)
		if !wasFunction || !isFunction || f.getText(before.Pos(), before.Body.Pos()) != patched.getText(after.Pos(), after.Body.Pos()) {
			return false
		}
		suffix := fmt.Sprint("Mutation", selector)
		call := formatCall(before, suffix)
		if call == "" {
			return false
		}
		f.insertStatement(before.Body.Lbrace+1, fmt.Sprintf("if activeMutation == %d { %s }", selector, call))
		f.addProbe(before.Body, patched.getText(after.Body.Pos(), after.Body.End()), selector)
		// The directive makes compiler errors and stack traces name the mutation.
		f.copies += fmt.Sprintf("\n//line %s:1\n%s%s%s\n", name, patched.getText(after.Pos(), after.Name.End()), suffix, patched.getText(after.Name.End(), after.End()))
	}
	return true
}

func (f *combinedFile) insertStatement(position token.Pos, statement string) {
	f.insertions = append(f.insertions, insertion{position, f.FileEnd, statement + ";"})
}

// formatCall returns the statements that pass the arguments of function to its copy, whose name
// ends in suffix. It returns "" if the receiver or a parameter has no name.
func formatCall(function *ast.FuncDecl, suffix string) string {
	call, arguments := function.Name.Name+suffix, listNames(function.Type.Params)
	receivers := listNames(function.Recv)
	if slices.Contains(slices.Concat(receivers, arguments), "_") {
		return ""
	}
	if len(receivers) > 0 {
		call = receivers[0] + "." + call
	}
	if typeArguments := listNames(function.Type.TypeParams); len(typeArguments) > 0 {
		call += "[" + strings.Join(typeArguments, ", ") + "]"
	}
	call += "(" + strings.Join(arguments, ", ") + ")"
	if function.Type.Results == nil {
		return call + "; return"
	}
	return "return " + call
}

// listNames returns "_" for a field without a name, and appends "..." to a variadic one.
func listNames(fields *ast.FieldList) (names []string) {
	if fields == nil {
		return nil
	}
	for _, field := range fields.List {
		if len(field.Names) == 0 {
			names = append(names, "_")
		}
		for _, name := range field.Names {
			if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic && name.Name != "_" {
				names = append(names, name.Name+"...")
			} else {
				names = append(names, name.Name)
			}
		}
	}
	return names
}

// GetSources returns the changed and the added files, by path. The original lines keep their numbers.
func (c *Combination) GetSources() map[string]string {
	const selectorSource = `package %s

import (
	"os"
	"strconv"
)

var activeMutation, _ = strconv.Atoi(os.Getenv(%q))

var reachedMutations = map[int]bool{}

func probeMutation(selector int, forced, condition bool) bool {
	if activeMutation == %d && condition != forced && !reachedMutations[selector] {
		reachedMutations[selector] = true
		println("reached", selector)
	}
	return condition
}
`
	sources := map[string]string{}
	for path, file := range c.files {
		source, position := "", file.FileStart
		for _, inserted := range slices.SortedStableFunc(slices.Values(file.insertions), compareInsertions) {
			source, position = source+file.getText(position, inserted.start)+inserted.text, inserted.start
		}
		sources[path] = source + file.getText(position, file.FileEnd) + file.copies
		sources[filepath.Join(filepath.Dir(path), "active_mutation.go")] = fmt.Sprintf(selectorSource, file.Name.Name, SelectorVariable, ProbeSelector)
	}
	return sources
}

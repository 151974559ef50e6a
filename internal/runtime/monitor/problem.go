package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// maxListedNames limits the names in one sentence.
const maxListedNames = 10

// Problem is a condition that needs an operator's attention.
type Problem struct {
	// IsCritical is set if the condition makes requests fail.
	IsCritical bool   `json:"critical"`
	Cause      string `json:"cause"`
	// Repair is empty if Cause includes it, or if nothing needs to be done.
	Repair string `json:"repair,omitempty"`
	// Nodes has all nodes concerned, of which Cause names the first maxListedNames.
	Nodes []string `json:"nodes,omitempty"`
}

// String returns the cause and the repair as one sentence.
func (p Problem) String() string { return strings.TrimSuffix(p.Cause+"; "+p.Repair, "; ") }

// FormatProblems returns the String of each problem.
func FormatProblems(problems []Problem) (texts []string) {
	for _, problem := range problems {
		texts = append(texts, problem.String())
	}
	return texts
}

// ProblemSet merges the problems that several nodes share. The zero value is empty.
type ProblemSet struct{ problems []Problem }

// Add attributes problems, whose causes name no node, to the named one.
func (s *ProblemSet) Add(name string, problems ...Problem) {
	for _, added := range problems {
		index := slices.IndexFunc(s.problems, func(known Problem) bool { return known.Cause == added.Cause && known.Repair == added.Repair })
		if index < 0 {
			index, s.problems = len(s.problems), append(s.problems, added)
		}
		s.problems[index].Nodes = append(s.problems[index].Nodes, name)
	}
}

// List returns the problems, each with its nodes' names before its cause.
func (s *ProblemSet) List() (problems []Problem) {
	for _, problem := range s.problems {
		problem.Cause = FormatNames(problem.Nodes) + ": " + problem.Cause
		problems = append(problems, problem)
	}
	return problems
}

// FormatNames sorts names, and joins up to maxListedNames of them.
func FormatNames(names []string) string {
	slices.SortFunc(names, CompareNames)
	if len(names) <= maxListedNames {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
}

// CompareNames sorts edge-9 before edge-10.
func CompareNames(a, b string) int {
	const digits = "0123456789"
	return cmp.Or(cmp.Compare(strings.TrimRight(a, digits), strings.TrimRight(b, digits)), len(a)-len(b), cmp.Compare(a, b))
}

// Command countskips lists the skipped tests in files that 'go test -json' has written:
//
//	countskips REASONS_FILE EVENTS_FILE...
//
// Each line of REASONS_FILE is a category, a colon and a regular expression for the message of a
// skip. Blank lines and lines that begin with # are ignored. Any other skip makes it exit with 1.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
)

const (
	unlistedCategory = "UNLISTED"
	maxMessageLength = 160
)

// messagePattern matches the first line of a call of Skip or Log.
var messagePattern = regexp.MustCompile(`^\s+\w+\.go:\d+: (.*)`)

type reason struct {
	category string
	pattern  *regexp.Regexp
}

// skip is the latest message of a test that a reason lists, or else its last one.
type skip struct{ category, message string }

// report has the lines of the skipped tests by category.
type report map[string][]string

func parseReasons(text string) (reasons []reason, err error) {
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		category, expression, hasColon := strings.Cut(line, ": ")
		pattern, err := regexp.Compile("^(?:" + expression + ")")
		if !hasColon || err != nil {
			return nil, errors.Join(fmt.Errorf("line %q is not CATEGORY: EXPRESSION", line), err)
		}
		reasons = append(reasons, reason{category, pattern})
	}
	return reasons, nil
}

func (r report) addEvents(input io.Reader, reasons []reason) error {
	skips := map[string]skip{}
	for decoder := json.NewDecoder(input); decoder.More(); {
		var event struct{ Action, Package, Test, Output string }
		if err := decoder.Decode(&event); err != nil {
			return err
		}
		name := event.Package + "." + event.Test
		latest := skips[name]
		if match := messagePattern.FindStringSubmatch(event.Output); match != nil {
			if index := slices.IndexFunc(reasons, func(listed reason) bool { return listed.pattern.MatchString(match[1]) }); index >= 0 {
				skips[name] = skip{reasons[index].category, match[1]}
			} else if latest.category == "" {
				skips[name] = skip{"", match[1]}
			}
		} else if event.Action == "skip" && event.Test != "" {
			if latest.category == "" {
				latest.category = unlistedCategory
			}
			r[latest.category] = append(r[latest.category], fmt.Sprintf("%s: %.*s", name, maxMessageLength, latest.message))
		}
	}
	return nil
}

func (r report) write(output io.Writer) error {
	categories := slices.Sorted(maps.Keys(r))
	for _, category := range categories {
		for _, line := range slices.Compact(slices.Sorted(slices.Values(r[category]))) {
			fmt.Fprintf(output, "skipped (%s) %s\n", category, line)
		}
	}
	for _, category := range categories {
		fmt.Fprintf(output, "%d skips: %s\n", len(r[category]), category)
	}
	if count := len(r[unlistedCategory]); count > 0 {
		return fmt.Errorf("%d skips have no listed reason", count)
	}
	return nil
}

func countSkips(reasonsPath string, eventPaths []string) error {
	text, err := os.ReadFile(reasonsPath)
	if err != nil {
		return err
	}
	reasons, err := parseReasons(string(text))
	if err != nil {
		return fmt.Errorf("%s: %w", reasonsPath, err)
	}
	skipped := report{}
	for _, path := range eventPaths {
		file, err := os.Open(path)
		if err == nil {
			err = errors.Join(skipped.addEvents(file, reasons), file.Close())
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return skipped.write(os.Stdout)
}

func main() {
	err := errors.New("usage: countskips REASONS_FILE EVENTS_FILE")
	if len(os.Args) > 2 {
		err = countSkips(os.Args[1], os.Args[2:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "countskips:", err)
		os.Exit(1)
	}
}

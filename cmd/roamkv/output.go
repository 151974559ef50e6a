package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/spf13/cobra"
)

// escapeText quotes text that could move the cursor, reorder the line or break a
// table. Keys, values and node names come from users.
func escapeText(text string) string {
	if isPrintable(text) && !strings.HasPrefix(text, `"`) {
		return text
	}
	return strconv.Quote(text)
}

// escapeLines is escapeText for a message that may have several lines.
func escapeLines(message string) string {
	lines := strings.Split(message, "\n")
	for index, line := range lines {
		if line = strings.ReplaceAll(line, "\t", "  "); !isPrintable(line) {
			line = strconv.Quote(line)
		}
		lines[index] = line
	}
	return strings.Join(lines, "\n")
}

func isPrintable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) })
}

// table aligns and escapes rows of cells.
type table struct{ writer *tabwriter.Writer }

func newTable(output io.Writer) table {
	return table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
}

func (t table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = escapeText(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

func (t table) flush() error { return t.writer.Flush() }

func addJSONFlag(command *cobra.Command) {
	command.Flags().Bool("json", false, "print JSON")
}

// printResult prints result as JSON if the command has --json, else by printText.
func printResult(command *cobra.Command, result any, printText func(io.Writer) error) error {
	if asJSON, _ := command.Flags().GetBool("json"); !asJSON {
		return printText(command.OutOrStdout())
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(result)
}

// printMessage is printResult for a result whose text form is one message.
func printMessage(command *cobra.Command, result any, format string, arguments ...any) error {
	return printResult(command, result, func(output io.Writer) error {
		_, err := fmt.Fprintln(output, escapeLines(fmt.Sprintf(format, arguments...)))
		return err
	})
}

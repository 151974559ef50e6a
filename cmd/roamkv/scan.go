package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

func newScanCommand() *cobra.Command {
	command := &cobra.Command{Use: "scan", Short: "List the cluster's keys, without moving their records", Args: cobra.NoArgs}
	prefix := command.Flags().String("prefix", "", "list only the keys that start with this `text`")
	fields := command.Flags().StringArray("field", nil, "list only the hashes with this `name=value`; may be repeated")
	var filter node.ScanFilter
	command.Flags().BoolVar(&filter.OnlyHeld, "held", false, "list only the records that have a handle")
	command.Flags().BoolVar(&filter.OnlyUnheld, "unheld", false, "list only the records that have no handle")
	command.PreRunE = func(*cobra.Command, []string) error {
		for _, field := range *fields {
			name, value, hasValue := strings.Cut(field, "=")
			if !hasValue {
				return fmt.Errorf("--field is %q, expected name=value", field)
			}
			filter.Fields = append(filter.Fields, node.FieldCondition{Name: name, Value: value})
		}
		return filter.Validate()
	}
	addClientFlags(command, defaultClientTimeout, func(_ context.Context, client *admin.Client, _ []string) error {
		cursor, err := printKeyPage(command, client, *prefix, filter, "")
		for err == nil && cursor != "" {
			cursor, err = printKeyPage(command, client, *prefix, filter, cursor)
		}
		return err
	})
	return command
}

// printKeyPage prints a line for each key. The command's timeout applies to each page.
func printKeyPage(command *cobra.Command, client *admin.Client, prefix string, filter node.ScanFilter, cursor string) (nextCursor string, err error) {
	timeout, err := command.Flags().GetDuration("timeout")
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	page, err := client.ListKeys(ctx, prefix, filter, cursor)
	for index := 0; err == nil && index < len(page.Keys); index++ {
		err = printMessage(command, page.Keys[index], "%s", escapeText(string(page.Keys[index])))
	}
	return page.Cursor, err
}

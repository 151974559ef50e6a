package importer

import (
	"context"
	"fmt"

	"github.com/redis/rueidis"
)

// serverDatabase is one database of one server.
type serverDatabase struct {
	address string
	number  int
}

// reportOtherDatabases reports the matching keys of a cluster that are outside database 0.
func (i *importer) reportOtherDatabases(ctx context.Context) error {
	if !i.client.isCluster {
		return nil
	}
	for _, database := range i.initialState.otherDatabases {
		source := *i.client.source
		source.options.SelectDB = database.number
		err := source.visitServers(ctx, []string{database.address}, func(ctx context.Context, address string, server rueidis.Client) error {
			return i.scanServer(ctx, address, server, func(keys []string) {
				skipped := i.report.Skipped[ReasonDatabase]
				for _, key := range keys {
					skipped.AddKey(key)
				}
				i.report.Skipped[ReasonDatabase] = skipped
			})
		})
		if err != nil {
			return fmt.Errorf("list the keys of database %d: %w", database.number, err)
		}
	}
	return nil
}

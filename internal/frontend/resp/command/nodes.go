package command

import (
	"context"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
)

// runListNodes runs: ROAM.NODES
func (c *client) runListNodes([]string, requestOptions) error {
	c.RunWithReplyContext(func(ctx context.Context) (func(*codec.Writer), error) {
		endpoints, err := c.service.node.ListClientEndpoints(ctx)
		return func(w *codec.Writer) {
			w.WriteArrayHeader(len(endpoints))
			for _, endpoint := range endpoints {
				w.WriteBulkArray(endpoint.Name, endpoint.Zone, endpoint.Address)
			}
		}, err
	})
	return nil
}

package resp

import "context"

// runListNodes runs: ROAM.NODES
func (c *connection) runListNodes([]string, requestOptions) error {
	c.runWithReplyContext(func(ctx context.Context) (func(*replyWriter), error) {
		endpoints, err := c.server.node.ListClientEndpoints(ctx)
		return func(w *replyWriter) {
			w.writeArrayHeader(len(endpoints))
			for _, endpoint := range endpoints {
				w.writeBulkArray(endpoint.Name, endpoint.Zone, endpoint.Address)
			}
		}, err
	})
	return nil
}

package backup

import (
	"context"
	"time"
)

// Clock follows the time of a cluster, because this machine's wall clock may be wrong.
type Clock struct {
	clusterTime, readAt time.Time
}

// ReadClock asks the node for cluster time.
func (c Connection) ReadClock(ctx context.Context) (clock Clock, err error) {
	err = c.retryCall(ctx, func(ctx context.Context) error {
		terms, err := c.Client.GetTerms(ctx)
		clock = Clock{terms.ClusterTime, time.Now()}
		return err
	})
	return clock, err
}

// Now returns the cluster time, in UTC.
func (c Clock) Now() time.Time { return c.clusterTime.Add(time.Since(c.readAt)).UTC() }

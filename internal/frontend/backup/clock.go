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
func (c Connection) ReadClock(ctx context.Context) (Clock, error) {
	terms, err := c.readTerms(ctx)
	return Clock{terms.ClusterTime, time.Now()}, err
}

// Now returns the cluster time, in UTC.
func (c Clock) Now() time.Time { return c.At(time.Now()) }

// At returns the cluster time, in UTC, at which time.Now returned local.
func (c Clock) At(local time.Time) time.Time { return c.clusterTime.Add(local.Sub(c.readAt)).UTC() }

func selectLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

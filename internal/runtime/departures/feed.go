// Package departures tells clients which members have left the cluster, from a cursor on (N10).
package departures

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/core"
	"github.com/roamkv/roamkv/internal/runtime/query"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

const (
	departuresTopic query.Topic = "departures"
	// departureSourceCount members are asked for the departures that a node has not
	// seen. They are the oldest, since those remember the most.
	departureSourceCount = 3
	// maxDepartureFetches limits the cursors about which a node asks at once, and so its clients' load on those members.
	maxDepartureFetches = 16
)

var errTooManyFetches = clientapi.WrapUnavailable(errors.New("the node is already asking other members about too many cursors"))

// Host is the node whose maps a Feed follows.
type Host struct {
	Address string
	Core    *core.Core
	// QueryTimeout limits a request through Queries.
	Queries      *query.Exchange
	QueryTimeout time.Duration

	GetEpoch       func() uint64
	HasContact     func() bool
	WaitForContact func(ctx context.Context) error
	CheckIsolation func() error
	// MapChanges and IsolationChanges follow GetEpoch and CheckIsolation.
	MapChanges, IsolationChanges *wakeup.Broadcast
	Closed                       <-chan struct{}
}

// Feed is safe for concurrent use.
type Feed struct {
	host    Host
	fetches departureFetches
}

// NewFeed returns the feed of host, which also answers the other members' feeds.
func NewFeed(host Host) *Feed {
	f := &Feed{host: host}
	host.Queries.HandleTopic(departuresTopic, f.answerDepartures)
	return f
}

// departureFetches lets the calls with one cursor share their queries.
type departureFetches struct {
	byCursor     singleflight.Group
	runningCount atomic.Int32
}

func (f *departureFetches) runFetch(cursor uint64, fetch func(cursor uint64) clustermap.ExpulsionPage) (clustermap.ExpulsionPage, error) {
	page, err, _ := f.byCursor.Do(strconv.FormatUint(cursor, 10), func() (any, error) {
		defer f.runningCount.Add(-1)
		if f.runningCount.Add(1) > maxDepartureFetches {
			return clustermap.ExpulsionPage{}, errTooManyFetches
		}
		return fetch(cursor), nil
	})
	return page.(clustermap.ExpulsionPage), err
}

// Cursor is a position in the sequence of departures.
type Cursor struct {
	Epoch uint64
	// MayBeOutdated is set if Epoch stands for the present, but the node had no contact with its cluster.
	MayBeOutdated bool
}

// GetDepartureCursor returns the position of the present.
func (f *Feed) GetDepartureCursor() Cursor {
	hasContact := f.host.HasContact()
	return Cursor{Epoch: f.host.GetEpoch(), MayBeOutdated: !hasContact}
}

// WaitForDepartures returns the removals of members that follow cursor, as soon as there
// is one or a gap (N10). The page is empty if ctx ends first. It fails instead if the node is
// isolated or closed. The caller must not modify the page.
//
// With cursor.MayBeOutdated it first waits for contact, even past the deadline of ctx. The removals
// up to then may precede or follow the time of the cursor, so they are reported as a gap.
func (f *Feed) WaitForDepartures(ctx context.Context, cursor Cursor) (clustermap.ExpulsionPage, error) {
	if !cursor.MayBeOutdated {
		return f.waitForDeparturesAfter(ctx, cursor.Epoch)
	}
	err := f.host.WaitForContact(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		err = f.host.WaitForContact(context.WithoutCancel(ctx))
	}
	if err != nil {
		return clustermap.ExpulsionPage{}, err
	}
	page := f.host.Core.GetExpulsionPage(cursor.Epoch)
	if page.HasGap || len(page.Expulsions) > 0 {
		return clustermap.ExpulsionPage{Epoch: page.Epoch, HasGap: true}, nil
	}
	return f.waitForDeparturesAfter(ctx, page.Epoch)
}

func (f *Feed) waitForDeparturesAfter(ctx context.Context, cursor uint64) (clustermap.ExpulsionPage, error) {
	for {
		mapChanged, isolationChanged := f.host.MapChanges.Subscribe(), f.host.IsolationChanges.Subscribe()
		page := f.host.Core.GetExpulsionPage(cursor)
		if page.Epoch == 0 && (page.HasGap || ctx.Err() != nil) {
			return clustermap.ExpulsionPage{}, clientapi.ErrNotJoined
		}
		if page.HasGap {
			var err error
			if page, err = f.fetches.runFetch(cursor, f.fetchDepartures); err != nil {
				return page, err
			}
		}
		// An isolated node cannot tell a gap from its own outdated map.
		if err := f.host.CheckIsolation(); err != nil && (page.HasGap || len(page.Expulsions) == 0) {
			return clustermap.ExpulsionPage{}, err
		}
		if page.HasGap || len(page.Expulsions) > 0 || ctx.Err() != nil {
			return page, nil
		}
		select {
		case <-mapChanged:
		case <-isolationChanged:
		case <-ctx.Done():
		case <-f.host.Closed:
			return page, clientapi.ErrClosed
		}
	}
}

// fetchDepartures asks other members about a cursor that is older or newer than the
// node's own maps. If none of them knows it, the result is the node's own page.
func (f *Feed) fetchDepartures(cursor uint64) clustermap.ExpulsionPage {
	ctx, cancel := context.WithTimeout(context.Background(), f.host.QueryTimeout)
	defer cancel()
	request := query.Request{Topic: departuresTopic, Argument: strconv.FormatUint(cursor, 10)}
	for _, member := range f.host.Core.Map().Members {
		if member.Address != f.host.Address && len(request.Addresses) < departureSourceCount {
			request.Addresses = append(request.Addresses, member.Address)
		}
	}
	for _, page := range query.Send[clustermap.ExpulsionPage](ctx, f.host.Queries, request) {
		if !page.HasGap {
			return *page
		}
	}
	return f.host.Core.GetExpulsionPage(cursor)
}

func (f *Feed) answerDepartures(argument string) any {
	cursor, err := strconv.ParseUint(argument, 10, 64)
	if err != nil {
		return nil
	}
	return f.host.Core.GetExpulsionPage(cursor)
}

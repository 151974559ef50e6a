package node

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/query"
)

const (
	departuresTopic query.Topic = "departures"
	// departureSourceCount members are asked for the departures that a node has not
	// seen. They are the oldest, since those remember the most.
	departureSourceCount = 3
	// maxDepartureFetches limits the cursors about which a node asks at once, and so its clients' load on those members.
	maxDepartureFetches = 16
)

var errTooManyFetches = WrapUnavailable(errors.New("the node is already asking other members about too many cursors"))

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

// DepartureCursor is a position in the sequence of departures.
type DepartureCursor struct {
	Epoch uint64
	// MayBeOutdated is set if Epoch stands for the present, but the node had no contact with its cluster.
	MayBeOutdated bool
}

// GetDepartureCursor returns the position of the present.
func (n *Node) GetDepartureCursor() DepartureCursor {
	hasContact := n.monitor.HasContact()
	return DepartureCursor{Epoch: n.GetEpoch(), MayBeOutdated: !hasContact}
}

// WaitForDepartures returns the removals of members that follow cursor, as soon as there
// is one or a gap (N10). The page is empty if ctx ends first. It fails instead if the node is
// isolated or closed. The caller must not modify the page.
//
// With cursor.MayBeOutdated it first waits for contact, even past the deadline of ctx. The removals
// up to then may precede or follow the time of the cursor, so they are reported as a gap.
func (n *Node) WaitForDepartures(ctx context.Context, cursor DepartureCursor) (clustermap.ExpulsionPage, error) {
	if !cursor.MayBeOutdated {
		return n.waitForDeparturesAfter(ctx, cursor.Epoch)
	}
	err := n.WaitForContact(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		err = n.WaitForContact(context.WithoutCancel(ctx))
	}
	if err != nil {
		return clustermap.ExpulsionPage{}, err
	}
	page := n.core.GetExpulsionPage(cursor.Epoch)
	if page.HasGap || len(page.Expulsions) > 0 {
		return clustermap.ExpulsionPage{Epoch: page.Epoch, HasGap: true}, nil
	}
	return n.waitForDeparturesAfter(ctx, page.Epoch)
}

func (n *Node) waitForDeparturesAfter(ctx context.Context, cursor uint64) (clustermap.ExpulsionPage, error) {
	for {
		mapChanged, isolationChanged := n.mapChanges.subscribe(), n.isolation.changes.subscribe()
		page := n.core.GetExpulsionPage(cursor)
		if page.Epoch == 0 && (page.HasGap || ctx.Err() != nil) {
			return clustermap.ExpulsionPage{}, errNotJoined
		}
		if page.HasGap {
			var err error
			if page, err = n.departureFetches.runFetch(cursor, n.fetchDepartures); err != nil {
				return page, err
			}
		}
		// An isolated node cannot tell a gap from its own outdated map.
		if err := n.CheckIsolation(); err != nil && (page.HasGap || len(page.Expulsions) == 0) {
			return clustermap.ExpulsionPage{}, err
		}
		if page.HasGap || len(page.Expulsions) > 0 || ctx.Err() != nil {
			return page, nil
		}
		select {
		case <-mapChanged:
		case <-isolationChanged:
		case <-ctx.Done():
		case <-n.closed:
			return page, errClosed
		}
	}
}

// fetchDepartures asks other members about a cursor that is older or newer than the
// node's own maps. If none of them knows it, the result is the node's own page.
func (n *Node) fetchDepartures(cursor uint64) clustermap.ExpulsionPage {
	ctx, cancel := context.WithTimeout(context.Background(), memberQueryTimeout)
	defer cancel()
	request := query.Request{Topic: departuresTopic, Argument: strconv.FormatUint(cursor, 10)}
	for _, member := range n.core.Map().Members {
		if member.Address != n.address && len(request.Addresses) < departureSourceCount {
			request.Addresses = append(request.Addresses, member.Address)
		}
	}
	for _, page := range query.Send[clustermap.ExpulsionPage](ctx, n.queries, request) {
		if !page.HasGap {
			return *page
		}
	}
	return n.core.GetExpulsionPage(cursor)
}

func (n *Node) answerDepartures(argument string) any {
	cursor, err := strconv.ParseUint(argument, 10, 64)
	if err != nil {
		return nil
	}
	return n.core.GetExpulsionPage(cursor)
}

package admin

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"sync"
	"time"
)

// This file leaves a node that is frozen, or whose host is gone, long before the timeout of a call.
// A call may be slow for other reasons, so the client compares the replies of its nodes to /healthz.

// probeInterval is how long a call waits before each probe of its node, and how long a probe may take.
const probeInterval = time.Second

var errUnresponsive = errors.New("the node answers no probe, although another does")

// watchNode returns a context for a call to the address with index. It ends once the client has turned to another address.
func (c *Client) watchNode(ctx context.Context, index int32) (_ context.Context, stop func()) {
	if len(c.bases) == 1 {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ticks := time.Tick(probeInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			if replacement, found := c.findReplacement(ctx, index); found {
				c.baseIndex.CompareAndSwap(index, replacement)
				cancel(errUnresponsive)
			}
		}
	})
	return ctx, func() {
		cancel(nil)
		watcher.Wait()
	}
}

// findReplacement returns an address that answers a probe within probeInterval, after that with index has not done so.
func (c *Client) findReplacement(ctx context.Context, index int32) (replacement int32, found bool) {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithTimeout(ctx, 2*probeInterval)
	defer cancel()
	probes.Go(func() {
		// A refusal counts too: a node that is stopping still finishes its requests.
		c.sendProbe(ctx, &c.bases[index])
		cancel()
	})
	select {
	case <-ctx.Done():
		return 0, false
	case <-time.After(probeInterval):
	}
	answered := make(chan int32, len(c.bases))
	for other := range int32(len(c.bases)) {
		probes.Go(func() {
			if other != index && c.sendProbe(ctx, &c.bases[other]) {
				answered <- other
			}
		})
	}
	select {
	case <-ctx.Done():
		return 0, false
	case replacement = <-answered:
		return replacement, true
	}
}

func (c *Client) sendProbe(ctx context.Context, base *url.URL) (isAlive bool) {
	reply, err := c.sendRequest(ctx, http.MethodGet, base.JoinPath("/healthz").String(), "", false)
	return err == nil && reply.statusCode == http.StatusOK
}

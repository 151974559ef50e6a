package roamkvtarget

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/workload"
	"github.com/roamkv/roamkv/internal/frontend/admin"
)

// statusPoller serves and requests the HTTP interface of one node.
type statusPoller struct {
	// server is nil unless the workload has a poll_status event, or stateWatcher runs.
	server *admin.Server
	paths  []string
	// stateWatcher sets isUnhealthy on a stable node beside ephemeral ones, until stopWatcher.
	stateWatcher sync.WaitGroup
	stopWatcher  context.CancelFunc
	isUnhealthy  atomic.Bool
}

const stateInterval = 200 * time.Millisecond

func startStatusPoller(plan *target.Plan, node int, public *roamkv.Node) (poller *statusPoller, err error) {
	poller = &statusPoller{paths: []string{"/metrics", "/v1/status"}}
	if node == 0 {
		// This request queries every member, so one node stands for the operator.
		poller.paths = append(poller.paths, "/v1/overview")
	}
	watchesState := node < plan.Workload.StableNodes
	if watchesState || slices.ContainsFunc(plan.Workload.Events, func(event workload.Event) bool { return event.Action == workload.PollStatus }) {
		poller.server, err = admin.Listen(admin.Config{Address: net.JoinHostPort("127.0.0.1", strconv.Itoa(plan.GetPort(node, adminPortOffset)))}, public)
	}
	if err != nil || !watchesState {
		return poller, err
	}
	client, err := admin.NewClient(admin.ClientConfig{Address: poller.server.Address()})
	if err != nil {
		return nil, errors.Join(err, poller.closeServer())
	}
	var ctx context.Context
	ctx, poller.stopWatcher = context.WithCancel(context.Background())
	poller.stateWatcher.Go(func() { poller.watchState(ctx, client) })
	return poller, nil
}

// watchState also counts a draining member as unhealthy, which the state does not if it is ephemeral.
func (p *statusPoller) watchState(ctx context.Context, client *admin.Client) {
	for ; ctx.Err() == nil; time.Sleep(stateInterval) {
		status, err := client.GetStatus(ctx)
		isDraining := func(member admin.Member) bool { return member.IsDraining }
		p.isUnhealthy.Store(err != nil || status.State != admin.StateHealthy || slices.ContainsFunc(status.Nodes, isDraining))
	}
}

func (p *statusPoller) PollStatus(ctx context.Context) error {
	for _, path := range p.paths {
		if err := p.requestPath(ctx, path); err != nil {
			return fmt.Errorf("GET %s: %w", path, err)
		}
	}
	return nil
}

func (p *statusPoller) requestPath(ctx context.Context, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.server.Address()+path, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// A node without a cluster answers 503.
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusServiceUnavailable {
		return fmt.Errorf("the status is %q", response.Status)
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func (p *statusPoller) closeServer() error {
	if p.stopWatcher != nil {
		p.stopWatcher()
		p.stateWatcher.Wait()
	}
	if p.server == nil {
		return nil
	}
	return p.server.Close()
}

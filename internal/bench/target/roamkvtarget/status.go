package roamkvtarget

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/workload"
	"github.com/roamkv/roamkv/internal/frontend/admin"
)

// statusPoller serves and requests the HTTP interface of one node.
type statusPoller struct {
	// server is nil unless the workload has a poll_status event.
	server *admin.Server
	paths  []string
}

func startStatusPoller(plan *target.Plan, node int, public *roamkv.Node) (poller *statusPoller, err error) {
	poller = &statusPoller{paths: []string{"/metrics", "/v1/status"}}
	if node == 0 {
		// This request queries every member, so one node stands for the operator.
		poller.paths = append(poller.paths, "/v1/overview")
	}
	if slices.ContainsFunc(plan.Workload.Events, func(event workload.Event) bool { return event.Action == workload.PollStatus }) {
		poller.server, err = admin.Listen(admin.Config{Address: net.JoinHostPort("127.0.0.1", strconv.Itoa(plan.GetPort(node, adminPortOffset)))}, public)
	}
	return poller, err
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
	if p.server == nil {
		return nil
	}
	return p.server.Close()
}

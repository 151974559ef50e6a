package clients

import (
	"context"

	"github.com/roamkv/roamkv/internal/runtime/node"
)

// isolatingStore acts like a node whose coordinators are mostly down (N9), from the first request on the key "isolate".
// It lists no other node.
type isolatingStore struct {
	*node.Node
	isolation      context.Context
	startIsolation context.CancelFunc
}

func newIsolatingStore(served *node.Node, isIsolated bool) *isolatingStore {
	store := &isolatingStore{Node: served}
	if store.isolation, store.startIsolation = context.WithCancel(context.Background()); isIsolated {
		store.startIsolation()
	}
	return store
}

func (s *isolatingStore) Submit(request *node.Request) {
	if request.Key == "isolate" {
		s.startIsolation()
	}
	s.Node.Submit(request)
}

func (s *isolatingStore) CheckIsolation() error {
	if s.isolation.Err() != nil {
		return node.ErrIsolated
	}
	return nil
}

func (s *isolatingStore) WaitForIsolation(ctx context.Context, _ bool) bool {
	select {
	case <-s.isolation.Done():
		return true
	case <-ctx.Done():
		return false
	}
}

func (s *isolatingStore) WaitForContact(context.Context) error { return s.CheckIsolation() }

func (s *isolatingStore) ListClientEndpoints(context.Context) ([]node.ClientEndpoint, error) {
	return nil, s.CheckIsolation()
}

package admin

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// timeoutRecorder fails every removal, and keeps its timeout.
type timeoutRecorder struct {
	clusterController
	timeout time.Duration
}

func (r *timeoutRecorder) RemoveNode(ctx context.Context, _ string, _ clientapi.RemovalKind) error {
	deadline, _ := ctx.Deadline()
	r.timeout = time.Until(deadline)
	return errors.ErrUnsupported
}

func TestRemovalOutlastsLongestLeases(t *testing.T) {
	const maxLeaseScale, awaitedLeaseCount = 3, 3
	server, _ := startServerWithSmallBudget(t, testcluster.Start(t, testcluster.Options{Nodes: 1}))
	recorder := new(timeoutRecorder)
	server.controller = recorder
	_, err := server.removeNode(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/remove?node=node-0", nil))
	require.ErrorIs(t, err, errors.ErrUnsupported)
	require.Greater(t, recorder.timeout, awaitedLeaseCount*maxLeaseScale*clustermap.MaxLeaseDuration)
}

package clients

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/frontend/resp"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// faultyStore injects the fault that a key names before its colon:
//
//	withheld                 no request has a reply
//	refused                  each request fails as not applied
//	full                     each node refuses all requests after the first two
//	unknown                  each request runs, and fails with an unknown outcome
//	lossy                    every second request does so, starting with the first
//	takeover-after-write     the first write runs, another node acquires the key, and the write fails with an unknown outcome
//	takeover-before-write    the same, but the write does not run
type faultyStore struct {
	*node.Node
	takeOver func(key string)

	mutex         sync.Mutex
	withheld      map[*node.Request]bool
	requestCounts map[string]int
}

func (s *faultyStore) countRequest(key string) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestCounts[key]++
	return s.requestCounts[key]
}

func (s *faultyStore) setWithheld(request *node.Request, isWithheld bool) (wasWithheld bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasWithheld, s.withheld[request] = s.withheld[request], isWithheld
	return wasWithheld
}

func failRequest(request *node.Request, err error) {
	request.Err = err
	request.Done(request)
}

func (s *faultyStore) Submit(request *node.Request) {
	loseReply := func(*node.Request) { failRequest(request, roamkv.ErrOutcomeUnknown) }
	takeOver := func(*node.Request) {
		go func() {
			s.takeOver(request.Key)
			loseReply(request)
		}()
	}
	submitWithReply := func(replacement func(*node.Request)) {
		done := request.Done
		request.Done = func(*node.Request) {
			request.Done = done
			replacement(request)
		}
		s.Node.Submit(request)
	}
	isFirstWrite := func() bool { return request.GetRequestID() != "" && s.countRequest(request.Key) == 1 }
	switch fault, _, _ := strings.Cut(request.Key, ":"); {
	case fault == "withheld":
		s.setWithheld(request, true)
	case fault == "refused", fault == "full" && s.countRequest(request.Key) > 2:
		failRequest(request, roamkv.ErrUnavailable)
	case fault == "unknown", fault == "lossy" && !request.Unordered && s.countRequest(request.Key)%2 == 1:
		submitWithReply(loseReply)
	case fault == "takeover-after-write" && isFirstWrite():
		submitWithReply(takeOver)
	case fault == "takeover-before-write" && isFirstWrite():
		takeOver(request)
	default:
		s.Node.Submit(request)
	}
}

func (s *faultyStore) Cancel(request *node.Request) {
	if s.setWithheld(request, false) {
		failRequest(request, roamkv.ErrUnavailable)
	} else {
		s.Node.Cancel(request)
	}
}

func serveStore(t *testing.T, config resp.Config, store resp.Store) string {
	config.Address = "127.0.0.1:0"
	server, err := resp.Listen(config, store)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server.Address()
}

// serveFaultyNodes returns the addresses of the nodes of a new cluster.
func serveFaultyNodes(t *testing.T) (addresses []string) {
	cluster := testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
	takeOver := func(key string) {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
		defer cancel()
		_, err := cluster.Node(2).Acquire(ctx, key)
		assert.NoError(t, err)
	}
	for index := range 2 {
		store := &faultyStore{Node: cluster.Internal(index), takeOver: takeOver, withheld: map[*node.Request]bool{}, requestCounts: map[string]int{}}
		addresses = append(addresses, serveStore(t, resp.Config{}, store))
	}
	return addresses
}

// TestSessionClients runs each client's own tests on its installed package.
func TestSessionClients(t *testing.T) {
	runForEachLanguage(t, func(t *testing.T, l language) {
		directory := l.createProject(t, filepath.Join(clientsDirectory, l.name, l.testDirectory))
		secured := resp.Config{Access: access.Policy{Password: "secret", ReadOnlyPassword: "reader"}, UnixSocket: resptest.CreateSocketPath(t)}
		accesstest.WriteCertificate(t, &secured.Access)
		users, usersPath := accesstest.FollowUsers(t, accesstest.FormatUser("gateway", "write", `"revoked:"`))
		singleNode := testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)
		command := l.newCommand(t, directory, l.testArguments...)
		command.Env = append(os.Environ(),
			"ROAMKV_ADDRESSES="+strings.Join(serveFaultyNodes(t), ","),
			"ROAMKV_TLS_ADDRESS="+serveStore(t, secured, singleNode),
			"ROAMKV_USERS_ADDRESS="+serveStore(t, resp.Config{Access: users}, singleNode), "ROAMKV_USERS_FILE="+usersPath,
			"ROAMKV_STANDBY_ADDRESS="+serveStore(t, resp.Config{}, backuptest.StartStandby(t, testcluster.Options{Nodes: 1}).Internal(0)),
			"ROAMKV_ISOLATING_ADDRESS="+serveStore(t, resp.Config{}, newIsolatingStore(singleNode, false)),
			"ROAMKV_ISOLATED_ADDRESS="+serveStore(t, resp.Config{}, newIsolatingStore(singleNode, true)),
			"ROAMKV_CA_FILE="+secured.Access.CertificateFile, "ROAMKV_SOCKET="+secured.UnixSocket)

		output, err := command.CombinedOutput()

		t.Logf("%s", output)
		require.NoError(t, err)
		require.Regexp(t, `pass [1-9]|Ran [1-9]`, string(output))
	})
}

// Package admin is a node's HTTP interface for operators and monitoring, and its
// client. docs/cli.md lists the endpoints.
package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/frontend/resp"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

const (
	maxHeaderBytes  = 64 << 10
	maxBodyBytes    = max(MaxValueBytes, bulk.MaxBatchBytes)
	readTimeout     = 30 * time.Second
	writeTimeout    = time.Minute
	shutdownTimeout = 2 * time.Second
)

// Config configures a Server.
type Config struct {
	// Address is the TCP address. Without a host it binds to 127.0.0.1.
	Address string
	// Access holds the passwords and the TLS certificate.
	Access access.Policy
	// MaxMemoryBytes is the Redis protocol's limit of that name, of which requests
	// with records or lists of keys may use a further half.
	MaxMemoryBytes int
	// EnablePprof serves /debug/pprof/ to clients with the role admin.
	EnablePprof bool
	// Version is the release that the status and the metrics report.
	Version string
	// Drain drains the node for an operator, and returns when the node has left.
	// If nil, drains are refused.
	Drain func(context.Context) error
	// OnProbe, if not nil, gets the IP address of each request for /probe with the parameter accepting.
	OnProbe func(balancerIP string)
	// GetClientStats, if not nil, adds the Redis protocol's metrics.
	GetClientStats func() resp.Stats
	// Logger is slog.Default() if nil.
	Logger *slog.Logger
}

// Server serves one node's HTTP interface.
type Server struct {
	config     Config
	public     *roamkv.Node
	node       observedNode
	store      recordStore
	controller clusterController
	monitor    *monitor.Monitor
	listener   net.Listener
	http       *http.Server
	limiter    *connectionLimiter
	stopped    chan struct{}

	// inputMemory is for bodies and for what a request reads from the cluster, and
	// codingMemory for decoding, encoding and unsent replies.
	inputMemory, codingMemory *memoryPool
	// bulkShare is the part of inputMemory that scans and bulk requests may use, and writeShare that of PUTs.
	// Both keep their memory while they wait for a failed node, so together they leave some for reads.
	bulkShare, writeShare *memoryPool

	history    historyLog
	overviews  singleflight.Group
	goroutines sync.WaitGroup
}

// Listen starts to serve the HTTP interface of public.
func Listen(config Config, public *roamkv.Node) (*Server, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	listener, err := config.Access.Listen(config.Address, config.Logger)
	if err != nil {
		return nil, err
	}
	internal := node.From(public)
	s := &Server{
		config: config, public: public, node: internal, store: internal, controller: internal, monitor: internal.Monitor(),
		listener: listener, limiter: newConnectionLimiter(), stopped: make(chan struct{}),
	}
	poolBytes := max(cmp.Or(config.MaxMemoryBytes, resp.DefaultMaxMemoryBytes)/poolDivisor, 1)
	s.inputMemory, s.codingMemory = newMemoryPool(poolBytes), newMemoryPool(poolBytes)
	s.bulkShare, s.writeShare = s.inputMemory.newShare(max(poolBytes/2, 1)), s.inputMemory.newShare(max(poolBytes/8*3, 1))
	s.http = &http.Server{
		Handler:        s.newHandler(),
		ConnContext:    addSocketToContext,
		ConnState:      s.limiter.handleState,
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		ErrorLog:       slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	s.node.Queries().HandleTopic(historyTopic, func(string) any { return s.history.getHistory(s.node) })
	s.node.Queries().HandleTopic(node.RemovalTopic, s.forgetNode)
	s.goroutines.Go(s.watchHistory)
	go func() {
		defer close(s.stopped)
		if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			config.Logger.Error("the HTTP server stopped", "error", err)
		}
	}()
	return s, nil
}

func (s *Server) newHandler() http.Handler {
	mux := http.NewServeMux()
	s.visitEndpoints(func(pattern string, role access.Role, handler http.Handler) {
		mux.Handle(pattern, s.requireRole(role, s.limiter.protectRequests(handler)))
	})
	return s.withProbes(s.guardAgainstBrowsers(http.MaxBytesHandler(mux, maxBodyBytes)))
}

// visitEndpoints passes each endpoint that needs a password to handle, with the least role that may call it.
func (s *Server) visitEndpoints(handle func(pattern string, role access.Role, handler http.Handler)) {
	handle("GET /metrics", access.RoleReadOnly, s.newMetricsHandler())
	handle("GET /{$}", access.RoleReadOnly, http.HandlerFunc(servePage))
	handle("GET /assets/{name}", access.RoleReadOnly, http.HandlerFunc(servePage))
	handle("GET /v1/overview", access.RoleReadOnly, endpoint(s.getOverview))
	handle("GET /v1/status", access.RoleReadOnly, s.afterLateRenewal(s.getStatus))
	handle("GET /v1/safe-to-stop", access.RoleReadOnly, withParameters(s.afterLateRenewal(s.checkSafeToStop), "node...", "drain"))
	handle("GET /v1/hot-keys", access.RoleReadOnly, withParameters(s.withInputMemory(s.reserveInput, func() int { return 0 }, s.listHotKeys), "limit"))
	handle("GET /v1/locate", access.RoleReadOnly, withParameters(s.locateRecord, "key"))
	handle("GET /v1/placement", access.RoleReadOnly, withParameters(s.getPlacement, "key"))
	handle("GET /v1/exists", access.RoleReadOnly, withParameters(s.checkExistence, "key"))
	handle("GET /v1/record", access.RoleReadOnly, withParameters(s.getRecordWithPreemption, "key", "field"))
	handle("PUT /v1/record", access.RoleReadWrite, withParameters(s.withBody(s.reserveWriteInput, MaxValueBytes, s.setRecord), "key", "field", "ttl", "request_id"))
	handle("DELETE /v1/record", access.RoleReadWrite, withParameters(s.deleteRecord, "key", "field", "request_id"))
	handle("POST /v1/release", access.RoleReadWrite, withParameters(s.releaseHandle, "key", "token", "abandon"))
	handle("GET /v1/keys", access.RoleReadOnly, withParameters(s.withInputMemory(s.reserveBulkInput, getMaxKeyPageBytes, s.listKeys), "prefix", "field...", "value...", "held", "cursor"))
	handle("GET /v1/bulk/terms", access.RoleReadOnly, endpoint(s.getTerms))
	handle("GET /v1/bulk/records", access.RoleReadOnly, withParameters(s.withInputMemory(s.reserveBulkInput, s.getMaxPageBytes, s.readPage), "cluster_id", "cursor"))
	handle("GET /v1/bulk/changes", access.RoleReadOnly, withoutDeadlines(withParameters(s.readChanges, "cursor", "prefix", "part", "parts", "count", "wait")))
	handle("POST /v1/bulk/records", access.RoleReadWrite, withParameters(s.withBody(s.reserveBulkInput, bulk.MaxBatchBytes, s.writeBatch), "backup_id"))
	handle("POST /v1/bulk/changes", access.RoleReadWrite, withParameters(s.withBody(s.reserveBulkInput, bulk.MaxBatchBytes, s.writeChanges), "backup_id", "mode", "epoch", "created_at"))
	handle("POST /v1/bulk/begin-restore", access.RoleReadWrite, withParameters(s.beginRestore, "backup_id"))
	handle("POST /v1/bulk/end-restore", access.RoleAdmin, withParameters(s.endRestore, "backup_id"))
	handle("GET /v1/standby/mirror", access.RoleAdmin, withParameters(s.getMirrorState))
	handle("PUT /v1/standby/mirror", access.RoleAdmin, withParameters(s.withBody(s.reserveBulkInput, maxMirrorReportBytes, s.reportMirror)))
	handle("GET /v1/standby/keys", access.RoleAdmin, withParameters(s.withInputMemory(s.reserveBulkInput, s.getMaxPageBytes, s.listStandbyKeys), "partition", "cursor"))
	handle("POST /v1/promote", access.RoleAdmin, withParameters(s.promoteStandby, "accept_incomplete"))
	handle("POST /v1/settings", access.RoleAdmin, withParameters(s.updateSettings, "lease_duration", "max_key_bytes", "max_record_bytes"))
	handle("POST /v1/drain", access.RoleAdmin, withoutDeadlines(withParameters(s.afterLateRenewal(s.drainNode), "node", "force")))
	handle("POST /v1/remove", access.RoleAdmin, withoutDeadlines(withParameters(s.removeNode, "node", "disk_lost", "accept_data_loss")))
	handle("GET /v1/removal-risk", access.RoleReadOnly, withParameters(s.getRemovalRisk, "node"))
	handle("POST /v1/acknowledge-loss", access.RoleAdmin, withParameters(s.afterLateRenewal(s.acknowledgeDataLoss)))
	handle("POST /v1/step-time", access.RoleAdmin, withParameters(s.afterLateRenewal(s.stepTime), "apply"))
	if s.config.EnablePprof {
		handle("GET /debug/pprof/", access.RoleAdmin, http.HandlerFunc(pprof.Index))
		handle("GET /debug/pprof/profile", access.RoleAdmin, http.HandlerFunc(pprof.Profile))
		handle("GET /debug/pprof/trace", access.RoleAdmin, http.HandlerFunc(pprof.Trace))
	}
}

// Address returns the address on which the server listens.
func (s *Server) Address() string { return s.listener.Addr().String() }

// Close lets the replies in progress finish, briefly, and stops the server.
func (s *Server) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	err := s.http.Shutdown(ctx)
	if err != nil {
		err = s.http.Close()
	}
	<-s.stopped
	s.goroutines.Wait()
	return err
}

// afterLateRenewal is for the endpoints whose answer depends on the node's lease.
func (s *Server) afterLateRenewal(serve endpoint) endpoint {
	return func(request *http.Request) (any, error) {
		s.monitor.WaitForLateRenewal(request.Context())
		return serve(request)
	}
}

// endpoint is a handler whose result or error is sent as JSON.
type endpoint func(*http.Request) (any, error)

func (e endpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// The node's timeout, which may exceed writeTimeout, bounds the time until writeHeader.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Time{}) // fails only if the client is gone
	result, err := e(request)
	if err != nil {
		writeError(writer, err)
	} else if response, isLarge := result.(*largeResponse); isLarge {
		response.ServeHTTP(writer, request)
	} else {
		writeJSON(writer, http.StatusOK, result)
	}
}

// writeHeader gives the client writeTimeout to receive the reply.
func writeHeader(writer http.ResponseWriter, statusCode int, contentType string) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout)) // fails only if the client is gone
	writer.Header().Set("Content-Type", contentType)
	writer.WriteHeader(statusCode)
}

func writeJSON(writer http.ResponseWriter, statusCode int, body any) {
	writeHeader(writer, statusCode, jsonContentType)
	_ = json.NewEncoder(writer).Encode(body) // an error means that the client is gone
}

// withoutDeadlines is for actions that have a timeout of their own.
func withoutDeadlines(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		if err := errors.Join(controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})); err != nil {
			writeError(writer, err)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

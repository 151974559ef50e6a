package admin

import (
	"fmt"
	"net"
	"net/http"
	"strconv"

	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// withProbes serves the probes to anyone and for any Host header, since balancers send
// no password and often no host. They therefore give only fixed texts.
func (s *Server) withProbes(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	for path, serve := range map[string]probe{"/healthz": s.probeLiveness, "/readyz": s.probeReadiness, "/probe": s.probeState} {
		mux.Handle("GET "+path, s.limiter.protectRequests(serve))
		mux.Handle("OPTIONS "+path, s.limiter.protectRequests(serve)) // HAProxy's default method
	}
	return mux
}

// probe is a handler whose reply is one line of text.
type probe func(*http.Request) (statusCode int, text string)

func (p probe) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	statusCode, text := p(request)
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(statusCode)
	fmt.Fprintln(writer, text)
}

func (s *Server) probeLiveness(*http.Request) (statusCode int, text string) {
	if !s.monitor.IsAlive() {
		return http.StatusServiceUnavailable, "the node has stopped, or its data path is stuck"
	}
	return http.StatusOK, "ok"
}

func (s *Server) probeReadiness(*http.Request) (statusCode int, text string) {
	if !s.monitor.IsReadyForClients() {
		if wait := s.node.GetTimeStatus().Wait; wait.IsAcceptable() {
			return http.StatusServiceUnavailable, "not ready: " + wait.Reason.String()
		}
		return http.StatusServiceUnavailable, "not ready"
	}
	return http.StatusOK, "ok"
}

// probeStatusCodes suit HAProxy's 'http-check disable-on-404'.
var probeStatusCodes = map[monitor.ProbeState]int{
	monitor.ProbeAccept: http.StatusOK,
	monitor.ProbeKeep:   http.StatusNotFound,
	monitor.ProbeFailed: http.StatusServiceUnavailable,
}

// probeState reports a malformed parameter only in its text, because an error code would
// make the balancer drop every server.
func (s *Server) probeState(request *http.Request) (statusCode int, text string) {
	acceptingCount, err := parseParameter(request.URL.Query(), "accepting", 0, strconv.Atoi)
	if s.config.OnProbe != nil && request.URL.Query().Has("accepting") {
		balancerIP, _, _ := net.SplitHostPort(request.RemoteAddr)
		s.config.OnProbe(balancerIP)
	}
	state := s.monitor.GetProbeState(acceptingCount)
	if text = string(state); err != nil {
		text += " (ignored the parameter accepting, which must be an integer)"
	}
	return probeStatusCodes[state], text
}

package roamkvtarget

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/workload"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
)

// serveProbe serves Node.ProbeState from the node's process, as an application would, until the process ends.
// It uses the cluster's credentials, so the benchmark needs no others.
func serveProbe(plan *target.Plan, node int, public *roamkv.Node) error {
	loaded, err := credentials.Load(plan.CredentialsDirectory)
	if err != nil {
		return err
	}
	listener, err := tls.Listen("tcp", plan.GetListenAddress(node, probePortOffset), loaded.NewTLSConfig())
	if err != nil {
		return err
	}
	server := &http.Server{
		ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0),
		Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			acceptingCount, _ := strconv.Atoi(request.FormValue("accepting")) // 0 means unknown
			switch public.ProbeState(acceptingCount) {
			case roamkv.ProbeKeep:
				response.WriteHeader(http.StatusNotFound)
			case roamkv.ProbeFailed:
				response.WriteHeader(http.StatusServiceUnavailable)
			}
		}),
	}
	go func() { _ = server.Serve(listener) }() // If it fails, so do the checks.
	return nil
}

// CheckProbe implements target.Prober. Like HAProxy, it opens a connection for each check.
func (d deployment) CheckProbe(ctx context.Context, request target.ProbeRequest) workload.ProbeState {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: request.ConnectTimeout}, Config: d.tlsConfig}
	address := d.plan.GetAddress(request.Node, probePortOffset)
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return workload.ProbeDown
	}
	defer connection.Close()
	// If these calls fail, so does the read.
	_ = connection.SetDeadline(time.Now().Add(request.AnswerTimeout))
	_, _ = fmt.Fprintf(connection, "GET /probe?accepting=%d HTTP/1.0\r\n\r\n", request.AcceptingCount)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return workload.ProbeDown
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return workload.ProbeAccepting
	case http.StatusNotFound:
		return workload.ProbeKeeping
	default:
		return workload.ProbeDown
	}
}

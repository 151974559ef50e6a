// Package exchange lets the machines of one benchmark share data. Each machine
// publishes named items, and others download them over mutual TLS. Nothing can
// be uploaded, so no machine can make another do anything.
package exchange

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// pathPrefix carries the version of every item's format.
	pathPrefix    = "/v1/"
	dialTimeout   = 5 * time.Second
	retryInterval = 200 * time.Millisecond
	// pollTimeout ends a wait for an item, which also detects a dead connection.
	pollTimeout = 10 * time.Second
)

// OpenFunc returns the contents of an item.
type OpenFunc func() (io.ReadCloser, error)

type item struct {
	published chan struct{}
	open      OpenFunc
}

// Exchange is one machine's endpoint. It is safe for concurrent use.
type Exchange struct {
	addresses []string
	index     int
	server    *http.Server
	client    *http.Client
	isLost    []atomic.Bool

	mutex sync.Mutex
	items map[string]*item
}

// Listen returns the endpoint of the machine with the given index in addresses.
// A single machine does not use the network.
func Listen(addresses []string, index int, listenAddress string, tlsConfig *tls.Config) (*Exchange, error) {
	e := &Exchange{addresses: addresses, index: index, isLost: make([]atomic.Bool, len(addresses)), items: make(map[string]*item)}
	if len(addresses) == 1 {
		return e, nil
	}
	listener, err := tls.Listen("tcp", listenAddress, tlsConfig)
	if err != nil {
		return nil, err
	}
	e.server = &http.Server{Handler: http.HandlerFunc(e.serveItem), ReadHeaderTimeout: pollTimeout, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = e.server.Serve(listener) }() // ends with Close
	e.client = &http.Client{Transport: &http.Transport{
		DialContext:     (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig: tlsConfig, TLSHandshakeTimeout: dialTimeout, ResponseHeaderTimeout: 2 * pollTimeout,
	}}
	return e, nil
}

// Close stops serving, after a short wait for downloads in progress.
func (e *Exchange) Close() error {
	if e.server == nil {
		return nil
	}
	e.client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = e.server.Shutdown(ctx) // Close ends whatever remains
	return e.server.Close()
}

func (e *Exchange) getItem(name string) *item {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.items[name] == nil {
		e.items[name] = &item{published: make(chan struct{})}
	}
	return e.items[name]
}

// Publish makes an item available. A name can be published once.
func (e *Exchange) Publish(name string, open OpenFunc) {
	published := e.getItem(name)
	published.open = open
	close(published.published)
}

// PublishFile publishes the file at path.
func (e *Exchange) PublishFile(name, path string) {
	e.Publish(name, func() (io.ReadCloser, error) { return os.Open(path) })
}

func openBytes(contents []byte) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(contents)), nil
}

func (e *Exchange) openLocal(ctx context.Context, name string) (io.ReadCloser, error) {
	awaited := e.getItem(name)
	select {
	case <-awaited.published:
		return awaited.open()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (e *Exchange) serveItem(response http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), pollTimeout)
	defer cancel()
	contents, err := e.openLocal(ctx, strings.TrimPrefix(request.URL.Path, pathPrefix))
	if err != nil {
		http.Error(response, err.Error(), http.StatusNotFound)
		return
	}
	defer contents.Close()
	if _, err := io.Copy(response, contents); err != nil {
		panic(http.ErrAbortHandler) // the client must not take a prefix for the whole
	}
}

// ErrLost is the error of Open after MarkLost.
var ErrLost = errors.New("the machine is lost")

// MarkLost makes Open stop waiting for machine.
func (e *Exchange) MarkLost(machine int) { e.isLost[machine].Store(true) }

// Open waits until a machine has published an item, and returns its contents.
func (e *Exchange) Open(ctx context.Context, machine int, name string) (io.ReadCloser, error) {
	if machine == e.index {
		return e.openLocal(ctx, name)
	}
	lastErr := errors.New("not published")
	for !e.isLost[machine].Load() {
		contents, err := e.download(ctx, machine, name)
		if err == nil {
			return contents, nil
		}
		if ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("get %q from machine %d at %s: %w (%w)", name, machine, e.addresses[machine], context.Cause(ctx), lastErr)
		}
	}
	return nil, fmt.Errorf("get %q from machine %d at %s: %w", name, machine, e.addresses[machine], ErrLost)
}

func (e *Exchange) download(ctx context.Context, machine int, name string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+e.addresses[machine]+pathPrefix+name, nil)
	if err != nil {
		return nil, err
	}
	response, err := e.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.Join(errors.New("not published"), response.Body.Close())
	}
	return response.Body, nil
}

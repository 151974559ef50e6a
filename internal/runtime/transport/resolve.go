package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// lookupTimeout lets a resolver try its third name server, after 5 s for each.
	lookupTimeout = 15 * time.Second
	// staleAnswerDelay is how long a dial waits for a lookup before it uses the previous answer.
	staleAnswerDelay = 100 * time.Millisecond
	// nextAddressDelay is how long one address of a host is tried alone (RFC 8305).
	nextAddressDelay = 250 * time.Millisecond
	maxCachedHosts   = 1 << 14
)

// hostCache keeps the last answer for each host name, so that a slow or failed
// name server delays only the first connection to a host.
type hostCache struct {
	// lookupHost is that of net.DefaultResolver, except in tests.
	lookupHost func(ctx context.Context, host string) ([]string, error)

	mutex   sync.Mutex
	entries map[string]*hostEntry
}

type hostEntry struct {
	ips []string
	// err is that of the last lookup.
	err error
	// done is not nil during a lookup, and is closed at its end.
	done chan struct{}
}

// resolveHost returns the IP addresses of host, and whether they are from an earlier lookup.
func (t *Transport) resolveHost(host string) (ips []string, isStale bool, err error) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{host}, false, nil
	}
	cache := &t.hosts
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	entry := t.startLookup(host)
	done, timeout := entry.done, lookupTimeout
	if entry.ips != nil {
		timeout = staleAnswerDelay
	}
	cache.mutex.Unlock()
	select {
	case <-done:
	case <-time.After(timeout):
		err = &net.DNSError{Name: host, Err: "no name server answered", IsTimeout: true}
	case <-t.ctx.Done():
		err = t.ctx.Err()
	}
	cache.mutex.Lock()
	if err == nil {
		err = entry.err
	}
	if entry.ips == nil {
		return nil, false, err
	}
	return entry.ips, err != nil, nil
}

// startLookup looks up host, unless that is in progress. It requires the cache's mutex.
func (t *Transport) startLookup(host string) *hostEntry {
	cache := &t.hosts
	entry := cache.entries[host]
	if entry == nil {
		if cache.entries == nil || len(cache.entries) == maxCachedHosts {
			cache.entries = map[string]*hostEntry{}
		}
		entry = new(hostEntry)
		cache.entries[host] = entry
	}
	if entry.done == nil {
		entry.done = make(chan struct{})
		t.startGoroutine(func() { cache.refreshEntry(t.ctx, host, entry) })
	}
	return entry
}

func (c *hostCache) refreshEntry(ctx context.Context, host string, entry *hostEntry) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	ips, err := c.lookupHost(ctx, host)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if failure, isDNS := errors.AsType[*net.DNSError](err); err == nil || isDNS && failure.IsNotFound {
		entry.ips = ips
	}
	close(entry.done)
	entry.err, entry.done = err, nil
}

func (c *hostCache) forgetHost(host string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.entries, host)
}

// connectToAny returns the first connection that one of ips accepts.
func connectToAny(ctx context.Context, ips []string, port string) (connected net.Conn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var attempts sync.WaitGroup
	for _, ip := range ips {
		ended := make(chan struct{})
		attempts.Go(func() {
			defer close(ended)
			dialer := net.Dialer{Timeout: connectTimeout, KeepAliveConfig: keepAliveConfig}
			conn, dialErr := dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip, port))
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case dialErr != nil:
				err = dialErr
			case connected != nil:
				conn.Close()
			default:
				connected = conn
				cancel()
			}
		})
		select {
		case <-ended:
		case <-time.After(nextAddressDelay):
		}
	}
	if attempts.Wait(); connected != nil {
		return connected, nil
	}
	return nil, err
}

package transport

import "github.com/roamkv/roamkv/internal/model/wire"

// A firewall can refuse new connections and keep the established ones. The router tests only
// the data lane, and finds nothing to relay (M15). So while the bulk lane cannot connect, its
// frames use the data connection. If that fails too, the router relays both lanes.

// getFallback returns the connection that replaces that of l if a dial fails, or nil.
func (l *link) getFallback() *connection {
	if l.lane != wire.BulkLane {
		return nil
	}
	data := l.transport.lockLink(linkKey{l.address, wire.DataLane})
	defer data.mutex.Unlock()
	return data.connection
}

// lockLinkForFrame returns, with its mutex held, the link that carries a frame for key.
func (t *Transport) lockLinkForFrame(key linkKey) *link {
	own := t.lockLink(key)
	if own.fallback == nil || !own.fallback.isUsable() {
		own.fallback = nil
		return own
	}
	own.startDial()
	own.mutex.Unlock()
	return t.lockLink(linkKey{key.address, wire.DataLane})
}

func (c *connection) isUsable() bool { return c.failure.Load() == nil && !c.isRetired.Load() }

// setFallback takes the result of getFallback from before a failed dial. A connection that
// has outlasted the dial shows that the peer has not merely restarted. It requires the mutex.
func (l *link) setFallback(fallback *connection, dialErr error) {
	if fallback == nil || !fallback.isUsable() {
		return
	}
	if l.fallback == nil {
		l.transport.config.Logger.Warn("cannot open a bulk connection; copies and scans share the data connection", "peer", l.address, "error", dialErr)
	}
	l.fallback = fallback
}

// findBulkFallbackAddress returns the highest address whose link has a fallback, or "".
func (t *Transport) findBulkFallbackAddress() (address string) {
	t.linksMutex.RLock()
	defer t.linksMutex.RUnlock()
	for _, l := range t.links {
		l.mutex.Lock()
		if l.fallback != nil && l.fallback.isUsable() {
			address = max(address, l.address)
		}
		l.mutex.Unlock()
	}
	return address
}

package transport

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	expiryWarningPeriod = 30 * 24 * time.Hour
	// linkRetention keeps a failed link's back-off and dial error.
	linkRetention = time.Minute
)

// runMaintenance applies rotated credentials and forgets departed peers.
func (t *Transport) runMaintenance() {
	reloadWarnings := rate.Sometimes{Interval: time.Minute}
	expiryWarnings := rate.Sometimes{Interval: time.Hour}
	for t.sleep(maintenanceInterval) {
		if err := t.reloadCredentials(); err != nil {
			reloadWarnings.Do(func() {
				t.config.Logger.Warn("cannot reload credentials; the previous ones stay in use", "error", err)
			})
		}
		if expiresAt := t.config.Credentials.ExpiresAt(); time.Until(expiresAt) < expiryWarningPeriod {
			expiryWarnings.Do(func() { t.config.Logger.Warn("renew the node certificate", "expires_at", expiresAt) })
		}
		t.removeUnusedLinks(time.Now())
	}
}

func (t *Transport) reloadCredentials() error {
	var changed bool
	result := make(chan error, 1)
	// Close does not wait for this, because a read of a hung file system cannot be cancelled.
	go func() {
		var err error
		changed, err = t.config.Credentials.Reload()
		result <- err
	}()
	var err error
	select {
	case err = <-result:
	case <-t.ctx.Done():
		return nil
	}
	if changed {
		t.config.Logger.Info("reloaded credentials", "expires_at", t.config.Credentials.ExpiresAt())
	}
	return err
}

func (t *Transport) listConnections() []*connection {
	t.connectionsMutex.Lock()
	defer t.connectionsMutex.Unlock()
	return slices.Collect(maps.Keys(t.connections))
}

func (t *Transport) removeUnusedLinks(now time.Time) {
	t.linksMutex.Lock()
	defer t.linksMutex.Unlock()
	maps.DeleteFunc(t.links, func(_ linkKey, l *link) bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.isRemoved = l.connection == nil && l.queue == nil && l.dialState == dialIdle && now.Sub(l.nextDialAt) > linkRetention
		return l.isRemoved
	})
}

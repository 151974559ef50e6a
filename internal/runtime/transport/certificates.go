package transport

import (
	"crypto/tls"
	"time"
)

// A connection is used only while the peer's certificate is valid. TLS verifies it once, so
// it is verified again if the credentials change or it expires: during the handshake, or later.

const certificateCheckInterval = 500 * time.Millisecond

// newTLSConfig returns a configuration that records the verification of the peer in c.
func (c *connection) newTLSConfig(protocol string) *tls.Config {
	config := c.transport.newTLSConfig(protocol)
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		c.verification, err = c.transport.config.Credentials.VerifyPeer(state.PeerCertificates)
		return err
	}
	return config
}

// checkCertificate returns an error if the peer's certificate is no longer valid.
func (c *connection) checkCertificate() error {
	loaded := c.transport.config.Credentials
	if loaded.IsCurrent(c.verification) {
		return nil
	}
	verification, err := loaded.VerifyPeer(c.tls.ConnectionState().PeerCertificates)
	if err == nil {
		c.verification = verification
	}
	return err
}

// runCertificateChecks reads no file, so a hung volume does not delay it.
// Peers that have renewed their certificate simply reconnect.
func (t *Transport) runCertificateChecks() {
	for t.sleep(certificateCheckInterval) {
		for _, connection := range t.listConnections() {
			if !connection.isRetired.Load() && connection.checkCertificate() != nil {
				connection.detachAndRetire()
			}
		}
	}
}

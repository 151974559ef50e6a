package access

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/support/pemfile"
)

// certificateSource holds the server's certificate, so that no handshake waits for the file system.
type certificateSource struct {
	certificateFile, keyFile string
	current                  atomic.Pointer[loadedCertificate]
}

// loadedCertificate is the last valid certificate, so that a rotation that
// replaces one file at a time interrupts nothing.
type loadedCertificate struct {
	certificatePEM, keyPEM []byte
	certificate            *tls.Certificate
	reloadErr              error
}

// FollowCertificate loads the certificate, and returns a policy that reloads it
// periodically until ctx ends. The logger reports reloads.
func (p Policy) FollowCertificate(ctx context.Context, logger *slog.Logger) (_ Policy, err error) {
	if p.certificates, err = p.loadCertificate(); p.certificates != nil {
		go reloadPeriodically(ctx, func() { p.certificates.reload(logger) })
	}
	return p, err
}

// loadCertificate returns nil without TLS. It reads the files unless the policy follows them.
func (p Policy) loadCertificate() (*certificateSource, error) {
	if !p.UsesTLS() || p.certificates != nil {
		return p.certificates, nil
	}
	source := &certificateSource{certificateFile: p.CertificateFile, keyFile: p.KeyFile}
	loaded, err := source.readFiles(loadedCertificate{})
	if err != nil {
		return nil, err
	}
	source.current.Store(&loaded)
	return source, nil
}

func (s *certificateSource) reload(logger *slog.Logger) {
	previous := s.current.Load()
	next, err := s.readFiles(*previous)
	next.reloadErr = err
	s.current.Store(&next)
	switch {
	case err != nil && previous.reloadErr == nil:
		logger.Warn("keeping the previous server certificate", "error", err)
	case next.certificate != previous.certificate:
		logger.Info("reloaded the server certificate", "file", s.certificateFile, "expires", next.certificate.Leaf.NotAfter)
	}
}

// readFiles returns previous after an error, or if the files have not changed.
func (s *certificateSource) readFiles(previous loadedCertificate) (loadedCertificate, error) {
	certificatePEM, err := os.ReadFile(s.certificateFile)
	if err != nil {
		return previous, fmt.Errorf("read TLS certificate: %w", err)
	}
	keyPEM, err := os.ReadFile(s.keyFile)
	if err != nil {
		return previous, fmt.Errorf("read TLS key: %w", err)
	}
	if previous.certificate != nil && bytes.Equal(certificatePEM, previous.certificatePEM) && bytes.Equal(keyPEM, previous.keyPEM) {
		return previous, nil
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err = cmp.Or(err, pemfile.CheckBlocks(certificatePEM)); err != nil {
		return previous, fmt.Errorf("TLS certificate %s with key %s: %w", s.certificateFile, s.keyFile, err)
	}
	return loadedCertificate{certificatePEM: certificatePEM, keyPEM: keyPEM, certificate: &certificate}, nil
}

// LoadAuthorities returns the certificates of a PEM file, for a client's
// tls.Config.RootCAs. If path is empty it returns nil, which selects the system's.
func LoadAuthorities(path string) (*x509.CertPool, error) {
	if path == "" {
		return nil, nil
	}
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return pemfile.ParseCertificatePool(path, contents)
}

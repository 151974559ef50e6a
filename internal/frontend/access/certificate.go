package access

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"github.com/roamkv/roamkv/internal/support/pemfile"
)

// certificateSource reads the server's certificate at every handshake, which
// costs little beside the handshake, and parses it when it has changed.
type certificateSource struct {
	certificateFile, keyFile string

	mutex                  sync.Mutex
	certificatePEM, keyPEM []byte
	current                *tls.Certificate
	isFailing              bool
}

// getCurrent returns the last valid certificate, so that a rotation that
// replaces one file at a time interrupts nothing.
func (s *certificateSource) getCurrent(logger *slog.Logger) *tls.Certificate {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changed, err := s.reload()
	switch {
	case err != nil && !s.isFailing:
		logger.Warn("keeping the previous server certificate", "error", err)
	case changed:
		logger.Info("reloaded the server certificate", "file", s.certificateFile, "expires", s.current.Leaf.NotAfter)
	}
	s.isFailing = err != nil
	return s.current
}

func (s *certificateSource) reload() (changed bool, err error) {
	certificatePEM, err := os.ReadFile(s.certificateFile)
	if err != nil {
		return false, fmt.Errorf("read TLS certificate: %w", err)
	}
	keyPEM, err := os.ReadFile(s.keyFile)
	if err != nil {
		return false, fmt.Errorf("read TLS key: %w", err)
	}
	if s.current != nil && bytes.Equal(certificatePEM, s.certificatePEM) && bytes.Equal(keyPEM, s.keyPEM) {
		return false, nil
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err = cmp.Or(err, pemfile.CheckBlocks(certificatePEM)); err != nil {
		return false, fmt.Errorf("TLS certificate %s with key %s: %w", s.certificateFile, s.keyFile, err)
	}
	s.certificatePEM, s.keyPEM, s.current = certificatePEM, keyPEM, &certificate
	return true, nil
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

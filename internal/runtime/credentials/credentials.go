// Package credentials creates, loads and rotates the certificates with which
// the nodes of one cluster authenticate each other.
//
// A credentials directory holds four PEM files:
//
//	ca.crt    every trusted certificate authority (CA)
//	ca.key    the private key of one CA; only issuing needs it, nodes do not
//	node.crt  the node certificate, followed by any intermediate certificates
//	node.key  the private key of the node certificate
//
// A node certificate names its cluster in a URI subject alternative name,
// roamkv://cluster/ID. It names no host, because nodes change address.
package credentials

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/support/pemfile"
)

// The files of a credentials directory.
const (
	AuthorityCertificateFile = "ca.crt"
	AuthorityKeyFile         = "ca.key"
	NodeCertificateFile      = "node.crt"
	NodeKeyFile              = "node.key"
)

const clusterURIPrefix = "roamkv://cluster/"

// Credentials are the contents of a credentials directory. They are safe for
// concurrent use.
type Credentials struct {
	directory   string
	reloadMutex sync.Mutex
	current     atomic.Pointer[snapshot]
}

// snapshot is one consistent reading of the directory.
type snapshot struct {
	contents    [][]byte
	clusterID   string
	certificate tls.Certificate
	authorities *x509.CertPool
	summary     Summary
	// lastVerification spares most handshakes the check of the chain, because nodes usually share one certificate.
	lastVerification atomic.Pointer[Verification]
}

// Load reads and validates the credentials in directory.
func Load(directory string) (*Credentials, error) {
	credentials := &Credentials{directory: directory}
	if _, err := credentials.Reload(); err != nil {
		return nil, err
	}
	return credentials, nil
}

// Reload reads the directory again and reports whether it changed. After an
// error, such as a partly copied set of files, the previous contents stay in use.
func (c *Credentials) Reload() (changed bool, err error) {
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()

	var contents [][]byte
	for _, name := range []string{AuthorityCertificateFile, NodeCertificateFile, NodeKeyFile} {
		content, err := os.ReadFile(filepath.Join(c.directory, name))
		if err != nil {
			return false, fmt.Errorf("read credentials: %w", err)
		}
		contents = append(contents, content)
	}
	previous := c.current.Load()
	if previous != nil && slices.EqualFunc(previous.contents, contents, bytes.Equal) {
		return false, nil
	}
	next, err := parseSnapshot(contents[0], contents[1], contents[2])
	if err != nil {
		return false, fmt.Errorf("credentials in %s: %w", c.directory, err)
	}
	if previous != nil && next.clusterID != previous.clusterID {
		return false, fmt.Errorf("credentials in %s: cluster id changed from %q to %q", c.directory, previous.clusterID, next.clusterID)
	}
	c.current.Store(next)
	return true, nil
}

func parseSnapshot(authorityPEM, certificatePEM, keyPEM []byte) (*snapshot, error) {
	authorities, err := pemfile.ParseCertificatePool(AuthorityCertificateFile, authorityPEM)
	if err != nil {
		return nil, err
	}
	parsed := &snapshot{contents: [][]byte{authorityPEM, certificatePEM, keyPEM}, authorities: authorities}
	parsed.certificate, err = tls.X509KeyPair(certificatePEM, keyPEM)
	if err = cmp.Or(err, pemfile.CheckBlocks(certificatePEM)); err != nil {
		return nil, fmt.Errorf("%s and %s: %w", NodeCertificateFile, NodeKeyFile, err)
	}
	chain, err := x509.ParseCertificates(slices.Concat(parsed.certificate.Certificate...))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", NodeCertificateFile, err)
	}
	if parsed.clusterID, err = getClusterID(chain[0]); err != nil {
		return nil, fmt.Errorf("%s: %w", NodeCertificateFile, err)
	}
	trusted, err := parseCertificates(AuthorityCertificateFile, authorityPEM)
	if err != nil {
		return nil, err
	}
	// A node both dials and accepts, so its certificate needs both usages.
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		path, err := parsed.verifyChain(chain, usage)
		if err != nil {
			return nil, fmt.Errorf("%s must be valid under %s for server and client authentication: %w",
				NodeCertificateFile, AuthorityCertificateFile, err)
		}
		parsed.summary = newSummary(path, trusted)
	}
	return parsed, nil
}

// ClusterID returns the id of the cluster that the node certificate names.
func (c *Credentials) ClusterID() string { return c.current.Load().clusterID }

// ExpiresAt returns the earliest expiry in the node certificate's chain.
func (c *Credentials) ExpiresAt() time.Time { return c.GetSummary().ExpiresAt }

// NewTLSConfig returns a mutual TLS 1.3 configuration, for either end of a
// connection, with the credentials as last loaded.
func (c *Credentials) NewTLSConfig() *tls.Config {
	certificate := &c.current.Load().certificate
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate, nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil },
		// The built-in verification requires a host name. VerifyPeer replaces it
		// at both ends, and checks the cluster id instead.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := c.VerifyPeer(state.PeerCertificates)
			return err
		},
		SessionTicketsDisabled: true,
	}
}

// Verification is the result of VerifyPeer for a valid chain.
type Verification struct {
	snapshot *snapshot
	chain    []*x509.Certificate
	// verifiedAt shows a step back of the clock, perhaps to before the chain's validity.
	verifiedAt time.Time
	// expiresAt is the earliest expiry from the peer's certificate to its authority.
	expiresAt time.Time
}

// IsCurrent reports whether verification still holds. After a reload or an
// expiry, the chain must be verified again.
func (c *Credentials) IsCurrent(verification *Verification) bool {
	return verification.snapshot == c.current.Load() && !time.Now().After(verification.expiresAt)
}

// VerifyPeer checks that chain, leaf first, is a node certificate of this
// cluster that a trusted authority issued.
func (c *Credentials) VerifyPeer(chain []*x509.Certificate) (*Verification, error) {
	if len(chain) == 0 {
		return nil, errors.New("peer sent no certificate")
	}
	// Without its monotonic reading, now compares by the wall clock.
	current, now := c.current.Load(), time.Now().Round(0)
	if last := current.lastVerification.Load(); last != nil && c.IsCurrent(last) && !now.Before(last.verifiedAt) && slices.EqualFunc(last.chain, chain, (*x509.Certificate).Equal) {
		return last, nil
	}
	clusterID, err := getClusterID(chain[0])
	if err != nil {
		return nil, fmt.Errorf("peer is not a roamkv node: %w", err)
	}
	if clusterID != current.clusterID {
		return nil, fmt.Errorf("peer belongs to cluster %q, but this node belongs to cluster %q", clusterID, current.clusterID)
	}
	path, err := current.verifyChain(chain, x509.ExtKeyUsageServerAuth)
	if err != nil {
		return nil, fmt.Errorf("peer certificate is not valid under %s: %w", AuthorityCertificateFile, err)
	}
	verification := &Verification{snapshot: current, chain: chain, verifiedAt: now, expiresAt: newSummary(path, nil).ExpiresAt}
	current.lastVerification.Store(verification)
	return verification, nil
}

// ErrNotYetValid says that a certificate's validity begins in the future.
var ErrNotYetValid = errors.New("check this host's clock, which is behind the certificate")

// ErrExpired says that a certificate's validity has ended.
var ErrExpired = errors.New("renew the certificate, unless this host's clock is ahead")

// verifyChain returns a path from chain[0] to an authority.
func (s *snapshot) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage) ([]*x509.Certificate, error) {
	intermediates := x509.NewCertPool()
	for _, certificate := range chain[1:] {
		intermediates.AddCert(certificate)
	}
	paths, err := chain[0].Verify(x509.VerifyOptions{
		Roots: s.authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage},
	})
	if invalid, found := errors.AsType[x509.CertificateInvalidError](err); found && invalid.Reason == x509.Expired {
		if time.Now().Before(invalid.Cert.NotBefore) {
			return nil, fmt.Errorf("%w: %w", ErrNotYetValid, err)
		}
		return nil, fmt.Errorf("%w: %w", ErrExpired, err)
	}
	if err != nil {
		return nil, err
	}
	return paths[0], nil
}

func getClusterID(certificate *x509.Certificate) (string, error) {
	for _, uri := range certificate.URIs {
		if clusterID, found := strings.CutPrefix(uri.String(), clusterURIPrefix); found && clusterID != "" {
			return clusterID, nil
		}
	}
	return "", fmt.Errorf("certificate has no subject alternative name URI:%sID", clusterURIPrefix)
}

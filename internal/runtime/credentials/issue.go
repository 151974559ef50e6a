package credentials

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/support/durablefile"
)

const (
	validity = 10 * 365 * 24 * time.Hour
	// clockSkewMargin backdates certificates for nodes whose clocks are behind.
	clockSkewMargin = 24 * time.Hour
)

// keyPair is a certificate with its private key.
type keyPair struct {
	certificate *x509.Certificate
	key         crypto.Signer
}

// Create writes the credentials of a new cluster to directory and returns the
// cluster's random id. If directory already holds ca.crt and ca.key, that
// authority issues the node certificate. Create never replaces a file.
func Create(directory string) (clusterID string, err error) {
	if err := durablefile.MakeDirectory(directory); err != nil {
		return "", fmt.Errorf("create credentials directory: %w", err)
	}
	for _, name := range []string{NodeCertificateFile, NodeKeyFile} {
		if hasFile(directory, name) {
			return "", fmt.Errorf("create credentials: %s: %w", filepath.Join(directory, name), os.ErrExist)
		}
	}
	clusterID = strings.ToLower(rand.Text())
	if !hasFile(directory, AuthorityCertificateFile) && !hasFile(directory, AuthorityKeyFile) {
		if err := writeAuthority(directory, clusterID, nil); err != nil {
			return "", err
		}
	}
	if err := writeNodeCertificate(directory, clusterID); err != nil {
		return "", err
	}
	return clusterID, nil
}

// Renew replaces the node certificate and its key, using the authority of ca.key.
func Renew(directory string) error {
	clusterID, err := ReadClusterID(directory)
	if err != nil {
		return err
	}
	return writeNodeCertificate(directory, clusterID)
}

// AddAuthority begins a CA rotation: it adds a new authority to ca.crt and
// replaces ca.key with that authority's key. Every node must have the new
// ca.crt before any node gets a certificate from Renew.
func AddAuthority(directory string) error {
	clusterID, err := ReadClusterID(directory)
	if err != nil {
		return err
	}
	trusted, err := readCertificates(directory, AuthorityCertificateFile)
	if err != nil {
		return err
	}
	return writeAuthority(directory, clusterID, trusted)
}

// RemoveOldAuthorities ends a CA rotation: it leaves only the authority of
// ca.key in ca.crt. Every node must have a certificate from that authority first.
func RemoveOldAuthorities(directory string) error {
	authority, err := readAuthority(directory)
	if err != nil {
		return err
	}
	chain, err := readCertificates(directory, NodeCertificateFile)
	if err != nil {
		return err
	}
	if chain[0].CheckSignatureFrom(authority.certificate) != nil {
		return fmt.Errorf("%s was issued by an old authority: renew it, and copy it to every node, first",
			filepath.Join(directory, NodeCertificateFile))
	}
	return writeCertificates(directory, AuthorityCertificateFile, authority.certificate)
}

// ReadClusterID returns the cluster id of the node certificate in directory, which need not be valid.
func ReadClusterID(directory string) (string, error) {
	chain, err := readCertificates(directory, NodeCertificateFile)
	if err != nil {
		return "", err
	}
	return getClusterID(chain[0])
}

// readAuthority returns the certificate of ca.crt that matches ca.key.
func readAuthority(directory string) (keyPair, error) {
	trusted, err := readCertificates(directory, AuthorityCertificateFile)
	if err != nil {
		return keyPair{}, err
	}
	keyPEM, err := os.ReadFile(filepath.Join(directory, AuthorityKeyFile))
	if err != nil {
		return keyPair{}, fmt.Errorf("issuing a certificate requires the authority's key: %w", err)
	}
	var errs []error
	for _, certificate := range trusted {
		key, err := parseMatchingKey(certificate, keyPEM)
		if err == nil && !certificate.IsCA {
			err = fmt.Errorf("certificate %q is not a certificate authority", certificate.Subject)
		}
		if err == nil {
			return keyPair{certificate, key}, nil
		}
		errs = append(errs, err)
	}
	return keyPair{}, fmt.Errorf("%s matches no authority in %s: %w",
		filepath.Join(directory, AuthorityKeyFile), AuthorityCertificateFile, errors.Join(errs...))
}

func writeAuthority(directory, clusterID string, trusted []*x509.Certificate) error {
	authority, err := issueCertificate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "roamkv authority " + clusterID, SerialNumber: rand.Text()},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, nil)
	if err != nil {
		return err
	}
	// The certificate goes first, so that ca.key always matches an entry of ca.crt.
	if err := writeCertificates(directory, AuthorityCertificateFile, append(slices.Clone(trusted), authority.certificate)...); err != nil {
		return err
	}
	return writeKey(directory, AuthorityKeyFile, authority.key)
}

// nodeCommonName is the subject of every node certificate that this package issues.
const nodeCommonName = "roamkv node"

func writeNodeCertificate(directory, clusterID string) error {
	authority, err := readAuthority(directory)
	if err != nil {
		return err
	}
	clusterURI, err := url.Parse(clusterURIPrefix + clusterID)
	if err != nil {
		return fmt.Errorf("cluster id %q: %w", clusterID, err)
	}
	node, err := issueCertificate(&x509.Certificate{
		Subject:     pkix.Name{CommonName: nodeCommonName},
		URIs:        []*url.URL{clusterURI},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, &authority)
	if err != nil {
		return err
	}
	if err := writeKey(directory, NodeKeyFile, node.key); err != nil {
		return err
	}
	return writeCertificates(directory, NodeCertificateFile, node.certificate)
}

// issueCertificate signs template for a new key. A nil issuer makes it self-signed.
func issueCertificate(template *x509.Certificate, issuer *keyPair) (keyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return keyPair{}, fmt.Errorf("generate key: %w", err)
	}
	if issuer == nil {
		issuer = &keyPair{template, key}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-clockSkewMargin), now.Add(validity)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return keyPair{}, fmt.Errorf("sign certificate: %w", err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	return keyPair{certificate, key}, err
}

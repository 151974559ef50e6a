package credentials

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"github.com/roamkv/roamkv/internal/support/durablefile"
)

const certificateBlockType = "CERTIFICATE"

func hasFile(directory, name string) bool {
	_, err := os.Lstat(filepath.Join(directory, name))
	return err == nil
}

// readCertificates returns the certificates of a PEM file: at least one.
func readCertificates(directory, name string) ([]*x509.Certificate, error) {
	path := filepath.Join(directory, name)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	return parseCertificates(path, content)
}

func parseCertificates(path string, content []byte) ([]*x509.Certificate, error) {
	var certificates []*x509.Certificate
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != certificateBlockType {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return certificates, nil
}

// parseMatchingKey parses keyPEM, in any format that crypto/tls accepts, and
// checks that it is the key of certificate.
func parseMatchingKey(certificate *x509.Certificate, keyPEM []byte) (crypto.Signer, error) {
	pair, err := tls.X509KeyPair(encodeCertificates(certificate), keyPEM)
	if err != nil {
		return nil, err
	}
	return pair.PrivateKey.(crypto.Signer), nil
}

func encodeCertificates(certificates ...*x509.Certificate) []byte {
	var content []byte
	for _, certificate := range certificates {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate.Raw})...)
	}
	return content
}

func writeCertificates(directory, name string, certificates ...*x509.Certificate) error {
	return writeFile(directory, name, encodeCertificates(certificates...))
}

func writeKey(directory, name string, key crypto.Signer) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return fmt.Errorf("encode %s: %w", name, err)
	}
	return writeFile(directory, name, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}))
}

// writeFile replaces a file atomically, because running nodes may be reading it.
func writeFile(directory, name string, content []byte) error {
	if err := durablefile.Write(filepath.Join(directory, name), content); err != nil {
		return fmt.Errorf("write credentials: %w", err)
	}
	return nil
}

// Package pemfile parses PEM files more strictly than the standard library does.
package pemfile

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
)

// CheckBlocks returns an error if content has a damaged or incomplete PEM block, which
// encoding/pem would skip. A file that is still being copied has one.
func CheckBlocks(content []byte) error {
	blockCount, rest := 0, content
	for block, after := pem.Decode(rest); block != nil; block, after = pem.Decode(rest) {
		blockCount, rest = blockCount+1, after
	}
	if blockCount != bytes.Count(append([]byte("\n"), content...), []byte("\n-----BEGIN")) || bytes.HasPrefix(bytes.TrimSpace(rest), []byte("-")) {
		return errors.New("a PEM block is damaged or incomplete")
	}
	return nil
}

// ParseCertificatePool returns the certificates of the PEM file with the given name and content.
func ParseCertificatePool(name string, content []byte) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s holds no PEM certificate", name)
	}
	if err := CheckBlocks(content); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return pool, nil
}

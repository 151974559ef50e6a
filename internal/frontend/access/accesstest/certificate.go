// Package accesstest creates server certificates for tests.
package accesstest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access"
)

// WriteCertificate writes a new self-signed certificate for dnsNames, or else for 127.0.0.1, to the
// files of policy, which it names first if need be. It returns the configuration
// of a client that trusts only that certificate.
func WriteCertificate(t testing.TB, policy *access.Policy, dnsNames ...string) *tls.Config {
	t.Helper()
	if !policy.UsesTLS() {
		directory := t.TempDir()
		policy.CertificateFile, policy.KeyFile = filepath.Join(directory, "server.crt"), filepath.Join(directory, "server.key")
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: dnsNames, NotAfter: time.Now().Add(time.Hour)}
	if len(dnsNames) == 0 {
		template.IPAddresses = []net.IP{net.IPv4(127, 0, 0, 1)}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)

	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	require.NoError(t, os.WriteFile(policy.CertificateFile, certificatePEM, 0o600))
	require.NoError(t, os.WriteFile(policy.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	authorities := x509.NewCertPool()
	require.True(t, authorities.AppendCertsFromPEM(certificatePEM))
	return &tls.Config{RootCAs: authorities, ServerName: append(dnsNames, "127.0.0.1")[0]}
}

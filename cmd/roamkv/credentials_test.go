package main

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// expireCertificate signs name.crt again with ca.key, with an expiry in the past.
func expireCertificate(t *testing.T, directory, name string) {
	authority, err := tls.LoadX509KeyPair(filepath.Join(directory, "ca.crt"), filepath.Join(directory, "ca.key"))
	require.NoError(t, err)
	path := filepath.Join(directory, name+".crt")
	subject, err := tls.LoadX509KeyPair(path, filepath.Join(directory, name+".key"))
	require.NoError(t, err)
	subject.Leaf.NotAfter = time.Now().Add(-time.Hour)
	encoded, err := x509.CreateCertificate(rand.Reader, subject.Leaf, authority.Leaf, subject.Leaf.PublicKey, authority.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
}

func TestRotationOfExpiredCredentialsSucceeds(t *testing.T) {
	for _, name := range []string{"ca", "node"} {
		directory := t.TempDir()
		requireExitCode(t, exitSuccess, "credentials", "create", directory)
		expireCertificate(t, directory, name)
		require.NotContains(t, requireExitCode(t, exitFailure, "credentials", "show", directory), "changed")

		require.Contains(t, requireExitCode(t, exitSuccess, "credentials", "add-ca", directory), "roamkv credentials renew")
		for _, step := range []string{"renew", "remove-old-ca", "show"} {
			requireExitCode(t, exitSuccess, "credentials", step, directory)
		}
	}
}

func TestFailedValidationReportsAppliedChange(t *testing.T) {
	directory := t.TempDir()
	requireExitCode(t, exitSuccess, "credentials", "create", directory)
	expireCertificate(t, directory, "ca")
	require.Contains(t, requireExitCode(t, exitFailure, "credentials", "renew", directory), "renew has changed")
}

package credentials

import (
	"crypto/x509"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func createAndLoad(t *testing.T) (string, *Credentials) {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "credentials")
	clusterID, err := Create(directory)
	require.NoError(t, err)
	loaded, err := Load(directory)
	require.NoError(t, err)
	require.Equal(t, clusterID, loaded.ClusterID())
	return directory, loaded
}

func readNodeChain(t *testing.T, directory string) []*x509.Certificate {
	t.Helper()
	chain, err := readCertificates(directory, NodeCertificateFile)
	require.NoError(t, err)
	return chain
}

func copyFiles(t *testing.T, source, destination string, names ...string) {
	t.Helper()
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(source, name))
		require.NoError(t, err)
		require.NoError(t, writeFile(destination, name, content))
	}
}

func requireReloaded(t *testing.T, loaded *Credentials) {
	t.Helper()
	changed, err := loaded.Reload()
	require.NoError(t, err)
	require.True(t, changed)
}

func TestCreateWritesPrivateFilesOnce(t *testing.T) {
	directory, loaded := createAndLoad(t)
	info, err := os.Stat(directory)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o700), info.Mode().Perm())
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 4)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode().Perm(), entry.Name())
	}

	_, err = Create(directory)
	require.ErrorIs(t, err, os.ErrExist)
	changed, err := loaded.Reload()
	require.NoError(t, err)
	require.False(t, changed)
}

func TestNodesDoNotNeedAuthorityKey(t *testing.T) {
	directory, _ := createAndLoad(t)
	require.NoError(t, os.Remove(filepath.Join(directory, AuthorityKeyFile)))
	_, err := Load(directory)
	require.NoError(t, err)
	require.ErrorContains(t, Renew(directory), "requires the authority's key")
}

func TestSharedAuthorityKeepsClustersApart(t *testing.T) {
	firstDirectory, first := createAndLoad(t)
	secondDirectory := t.TempDir()
	copyFiles(t, firstDirectory, secondDirectory, AuthorityCertificateFile, AuthorityKeyFile)
	secondID, err := Create(secondDirectory)
	require.NoError(t, err)

	chain := readNodeChain(t, secondDirectory)
	_, err = first.current.Load().verifyChain(chain, x509.ExtKeyUsageServerAuth)
	require.NoError(t, err, "the existing authority issues the certificate")
	require.ErrorContains(t, getPeerError(first, chain), `peer belongs to cluster "`+secondID)
}

func TestVerifyPeerRejectsUntrustedIssuerWithRightClusterID(t *testing.T) {
	_, loaded := createAndLoad(t)
	forged := t.TempDir()
	require.NoError(t, writeAuthority(forged, loaded.ClusterID(), nil))
	require.NoError(t, writeNodeCertificate(forged, loaded.ClusterID()))
	require.ErrorContains(t, getPeerError(loaded, readNodeChain(t, forged)), "unknown authority")
	require.ErrorContains(t, getPeerError(loaded, nil), "no certificate")
}

func TestLoadExplainsUnusableCertificates(t *testing.T) {
	clusterURI := &url.URL{Scheme: "roamkv", Host: "cluster", Path: "/example"}
	for expected, template := range map[string]*x509.Certificate{
		"no subject alternative name URI:roamkv://cluster/ID": {},
		"server and client authentication":                    {URIs: []*url.URL{clusterURI}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}},
	} {
		directory, _ := createAndLoad(t)
		authority, err := readAuthority(directory)
		require.NoError(t, err)
		node, err := issueCertificate(template, &authority)
		require.NoError(t, err)
		require.NoError(t, writeKey(directory, NodeKeyFile, node.key))
		require.NoError(t, writeCertificates(directory, NodeCertificateFile, node.certificate))
		_, err = Load(directory)
		require.ErrorContains(t, err, expected)
	}
}

func TestReloadKeepsPreviousContentsAfterError(t *testing.T) {
	directory, loaded := createAndLoad(t)
	previous := loaded.current.Load()
	otherDirectory, _ := createAndLoad(t)

	copyFiles(t, otherDirectory, directory, NodeKeyFile)
	_, err := loaded.Reload()
	require.ErrorContains(t, err, "does not match")
	copyFiles(t, otherDirectory, directory, NodeCertificateFile, AuthorityCertificateFile)
	_, err = loaded.Reload()
	require.ErrorContains(t, err, "cluster id changed")
	require.Same(t, previous, loaded.current.Load())
}

func TestAuthorityRotationKeepsAdjacentStepsCompatible(t *testing.T) {
	directory, loaded := createAndLoad(t)
	oldChain := readNodeChain(t, directory)

	require.NoError(t, AddAuthority(directory))
	requireReloaded(t, loaded)
	require.ErrorContains(t, RemoveOldAuthorities(directory), "renew it")

	require.NoError(t, Renew(directory))
	newChain := readNodeChain(t, directory)
	require.NoError(t, getPeerError(loaded, newChain), "a node that has only the new ca.crt accepts a renewed peer")
	requireReloaded(t, loaded)
	require.NoError(t, getPeerError(loaded, oldChain))

	require.NoError(t, RemoveOldAuthorities(directory))
	requireReloaded(t, loaded)
	require.NoError(t, getPeerError(loaded, newChain))
	require.Error(t, getPeerError(loaded, oldChain))
}

func getPeerError(loaded *Credentials, chain []*x509.Certificate) error {
	_, err := loaded.VerifyPeer(chain)
	return err
}

func TestVerificationIsReusedOnlyForSameChainAndCredentials(t *testing.T) {
	directory, loaded := createAndLoad(t)
	chain := readNodeChain(t, directory)
	first, err := loaded.VerifyPeer(chain)
	require.NoError(t, err)
	second, err := loaded.VerifyPeer(readNodeChain(t, directory))
	require.NoError(t, err)
	require.Same(t, first, second)

	forged := t.TempDir()
	require.NoError(t, writeAuthority(forged, loaded.ClusterID(), nil))
	require.NoError(t, writeNodeCertificate(forged, loaded.ClusterID()))
	require.ErrorContains(t, getPeerError(loaded, readNodeChain(t, forged)), "unknown authority")

	first.expiresAt = first.verifiedAt.Add(-1)
	second, err = loaded.VerifyPeer(chain)
	require.NoError(t, err)
	require.NotSame(t, first, second)

	copyFiles(t, forged, directory, AuthorityCertificateFile, NodeCertificateFile, NodeKeyFile)
	requireReloaded(t, loaded)
	require.ErrorContains(t, getPeerError(loaded, chain), "unknown authority")
}

package admin

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// K1599.
func TestClientFollowsItsAuthorityFile(t *testing.T) {
	var former, present access.Policy
	accesstest.WriteCertificate(t, &former)
	accesstest.WriteCertificate(t, &present)
	server, err := Listen(Config{Address: "127.0.0.1:0", Access: present}, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0))
	require.NoError(t, err)
	defer func() { require.NoError(t, server.Close()) }()
	client, err := NewClient(ClientConfig{Address: server.Address(), AuthorityFile: former.CertificateFile})
	require.NoError(t, err)
	_, err = client.GetStatus(t.Context())
	require.ErrorContains(t, err, "unknown authority")

	certificate, err := os.ReadFile(present.CertificateFile)
	require.NoError(t, err)
	// An invalid file, as during an edit, keeps the last valid one in use.
	for _, content := range [][]byte{certificate, []byte("invalid")} {
		require.NoError(t, os.WriteFile(former.CertificateFile, content, 0o600))
		_, err = client.GetStatus(t.Context())
		require.NoError(t, err)
	}
}

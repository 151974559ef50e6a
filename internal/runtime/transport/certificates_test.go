package transport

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

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
)

// startRotatingPair returns two peers, of which the second has missed the renewal, and
// a function after which the first no longer trusts it.
func startRotatingPair(t *testing.T) (renewed, outdated *testPeer, revoke func()) {
	directory, outdatedDirectory := createCredentials(t), t.TempDir()
	require.NoError(t, credentials.AddAuthority(directory))
	require.NoError(t, os.CopyFS(outdatedDirectory, os.DirFS(directory)))
	require.NoError(t, credentials.Renew(directory))
	renewed = startPeer(t, directory)
	return renewed, startPeer(t, outdatedDirectory), func() {
		require.NoError(t, credentials.RemoveOldAuthorities(directory))
		require.NoError(t, renewed.reloadCredentials())
	}
}

func TestCertificateRevokedDuringHandshakeIsRefused(t *testing.T) {
	t.Run("by the acceptor", func(t *testing.T) {
		acceptor, outdated, revoke := startRotatingPair(t)
		conn, err := tls.Dial("tcp", acceptor.Address(), outdated.newTLSConfig(laneProtocols[wire.DataLane]))
		require.NoError(t, err)
		defer conn.Close()
		time.Sleep(500 * time.Millisecond) // The acceptor verifies the certificate. If it is late, it refuses too.

		revoke()
		message := outdated.newHello()
		message.DialedAddress = acceptor.Address()
		_ = writeHello(conn, message) // fails if the acceptor has closed the connection
		_, err = readHello(conn)
		require.Error(t, err)
	})
	t.Run("by the dialler", func(t *testing.T) {
		dialer, outdated, revoke := startRotatingPair(t)
		listener, err := tls.Listen("tcp", "127.0.0.1:0", outdated.newTLSConfig(laneProtocols[wire.ControlLane]))
		require.NoError(t, err)
		defer listener.Close()
		dialer.sendAndFlush(listener.Addr().String(), "frame")
		conn, err := listener.Accept()
		require.NoError(t, err)
		defer conn.Close()
		request, err := readHello(conn)
		require.NoError(t, err)

		revoke()
		require.NoError(t, writeHello(conn, newHello(request.ClusterID, request.DialedAddress)))
		_, err = conn.Read(make([]byte, 1))
		require.Error(t, err, "the dialler has sent its frame")
	})
}

// setExpiry signs the node certificate in directory again, with another NotAfter.
func setExpiry(t *testing.T, directory string, expiresAt time.Time) {
	loadPair := func(certificateFile, keyFile string) tls.Certificate {
		pair, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateFile), filepath.Join(directory, keyFile))
		require.NoError(t, err)
		return pair
	}
	authority := loadPair(credentials.AuthorityCertificateFile, credentials.AuthorityKeyFile)
	template := loadPair(credentials.NodeCertificateFile, credentials.NodeKeyFile).Leaf
	template.NotAfter = expiresAt
	encoded, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, template.PublicKey, authority.PrivateKey)
	require.NoError(t, err)
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
	require.NoError(t, os.WriteFile(filepath.Join(directory, credentials.NodeCertificateFile), content, 0o600))
}

func TestConnectionEndsWhenCertificateExpires(t *testing.T) {
	directory, expiringDirectory := createCredentials(t), t.TempDir()
	require.NoError(t, os.CopyFS(expiringDirectory, os.DirFS(directory)))
	receiver := startPeer(t, directory)
	expiresAt := time.Now().Add(6 * time.Second).Truncate(time.Second)
	setExpiry(t, expiringDirectory, expiresAt)
	expiring := startPeer(t, expiringDirectory)
	expiring.retransmitUntilReceived(t, receiver, "before the expiry")

	waitUntil(t, func() bool { return len(receiver.listConnections()) == 0 })
	require.True(t, time.Now().After(expiresAt))
	require.NoError(t, credentials.Renew(expiringDirectory))
	expiring.retransmitUntilReceived(t, receiver, "after the renewal")
}

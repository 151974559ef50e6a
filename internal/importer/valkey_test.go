package importer

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testcluster"
)

const testPassword = "test password"

func getPort(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

// startValkey runs a server that requires testPassword until the test ends.
func startValkey(t *testing.T, arguments ...string) *redis.Client {
	program, err := exec.LookPath("valkey-server")
	if err != nil {
		t.Skip("valkey-server is not on PATH")
	}
	address := testcluster.PickAddress(t)
	command := exec.Command(program, append([]string{
		"--bind", "127.0.0.1", "--port", getPort(address), "--requirepass", testPassword, "--save", "", "--loglevel", "warning",
	}, arguments...)...)
	command.Dir, command.Stdout = t.TempDir(), t.Output()
	require.NoError(t, command.Start())
	disableClientLog()
	client := redis.NewClient(&redis.Options{Addr: address, Password: testPassword, ReadTimeout: testcluster.Timeout})
	t.Cleanup(func() {
		require.NoError(t, client.Close())
		require.NoError(t, command.Process.Kill())
		require.ErrorContains(t, command.Wait(), "killed")
	})
	require.Eventually(t, func() bool { return client.Ping(t.Context()).Err() == nil }, testcluster.Timeout, testcluster.PollInterval)
	return client
}

// startValkeyCluster runs three primaries, and returns a client of each.
func startValkeyCluster(t *testing.T) []*redis.Client {
	const serverCount, slotCount = 3, 16384
	var servers []*redis.Client
	for index := range serverCount {
		busPort := getPort(testcluster.PickAddress(t))
		server := startValkey(t, "--cluster-enabled", "yes", "--cluster-port", busPort)
		require.NoError(t, server.ClusterAddSlotsRange(t.Context(), index*slotCount/serverCount, (index+1)*slotCount/serverCount-1).Err())
		for _, peer := range servers {
			require.NoError(t, peer.Do(t.Context(), "CLUSTER", "MEET", "127.0.0.1", getPort(server.Options().Addr), busPort).Err())
		}
		servers = append(servers, server)
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for _, server := range servers {
			require.Contains(collect, server.ClusterInfo(t.Context()).Val(), "cluster_state:ok")
		}
	}, testcluster.Timeout, testcluster.PollInterval)
	return servers
}

// writeCertificate writes a self-signed certificate for 127.0.0.1, and its key.
func writeCertificate(t *testing.T) (certificateFile, keyFile string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
	template.Subject.CommonName = "test"
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	certificateFile, keyFile = filepath.Join(t.TempDir(), "test.crt"), filepath.Join(t.TempDir(), "test.key")
	require.NoError(t, os.WriteFile(certificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	require.NoError(t, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	return certificateFile, keyFile
}

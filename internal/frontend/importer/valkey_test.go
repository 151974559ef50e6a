package importer

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/redis/rueidis"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

const testPassword = "test password"

func getPort(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

// startValkey runs a server that requires testPassword until the test ends.
func startValkey(t *testing.T, arguments ...string) *testClient {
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
	t.Cleanup(func() {
		require.NoError(t, command.Process.Kill())
		require.ErrorContains(t, command.Wait(), "killed")
	})
	return connectClient(t, address, false)
}

// testClient is a client of the server at address, or of its cluster.
type testClient struct {
	rueidis.Client
	address string
}

func connectClient(t *testing.T, address string, isCluster bool) *testClient {
	client := &testClient{address: address}
	options := rueidis.ClientOption{
		Password: testPassword, ForceSingleClient: !isCluster, DisableCache: true, PipelineMultiplex: -1, ConnWriteTimeout: testcluster.Timeout,
	}
	require.Eventually(t, func() bool {
		var err error
		client.Client, err = dialAddress(options, address)
		return err == nil
	}, testcluster.Timeout, testcluster.PollInterval)
	t.Cleanup(client.Close)
	return client
}

// sendCommands routes each command by its second word, and returns the first error.
func (c *testClient) sendCommands(ctx context.Context, commands ...[]any) (err error) {
	var pipeline []rueidis.Completed
	for _, command := range commands {
		var words []string
		for _, word := range command {
			words = append(words, fmt.Sprint(word))
		}
		pipeline = append(pipeline, c.B().Arbitrary(words[0]).Keys(words[1]).Args(words[2:]...).Build())
	}
	for _, reply := range c.DoMulti(ctx, pipeline...) {
		err = cmp.Or(err, reply.Error())
	}
	return err
}

// readText returns "" if the command fails.
func (c *testClient) readText(ctx context.Context, words ...string) string {
	text, _ := c.Do(ctx, buildCommand(c, words...)).ToString()
	return text
}

// startValkeyCluster runs three primaries, and returns a client of each.
func startValkeyCluster(t *testing.T, firstServerArguments ...string) []*testClient {
	const serverCount, slotCount = 3, 16384
	var servers []*testClient
	for index := range serverCount {
		busPort := getPort(testcluster.PickAddress(t))
		server := startValkey(t, append([]string{"--cluster-enabled", "yes", "--cluster-port", busPort}, firstServerArguments...)...)
		firstServerArguments = nil
		runCommands(t, server, []any{"CLUSTER", "ADDSLOTSRANGE", index * slotCount / serverCount, (index+1)*slotCount/serverCount - 1})
		for _, peer := range servers {
			runCommands(t, peer, []any{"CLUSTER", "MEET", "127.0.0.1", getPort(server.address), busPort})
		}
		servers = append(servers, server)
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for _, server := range servers {
			require.Contains(collect, server.readText(t.Context(), "CLUSTER", "INFO"), "cluster_state:ok")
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

package knownissues

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHungCertificateFileFailsNoProbe(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	n, certificatePath := c.nodes[2], filepath.Join(c.directory, "server.crt")
	certificate, err := os.ReadFile(filepath.Join(c.getCredentialsDirectory(), "node.crt"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(certificatePath, certificate, 0o600))
	n.kill()
	n.extraFlags = []string{"--tls-cert-file", certificatePath, "--tls-key-file", filepath.Join(c.getCredentialsDirectory(), "node.key")}
	n.start()
	// The node's certificate names no host.
	client := http.Client{Timeout: httpTimeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	probeHealth := func() error {
		response, err := client.Get("https://" + n.httpAddress + "/healthz")
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	c.waitUntil("the node accepts TLS", func() bool { return probeHealth() == nil })
	// An open of a FIFO without a writer blocks, as on a hung volume.
	require.NoError(t, syscall.Mkfifo(certificatePath+".fifo", 0o600))
	require.NoError(t, os.Rename(certificatePath+".fifo", certificatePath))

	time.Sleep(time.Second) // The next reload begins.
	require.NoError(t, probeHealth())
}

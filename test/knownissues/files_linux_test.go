package knownissues

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestDiskWithSlowReadsIsDemotedOrBypassed(t *testing.T) {
	c := startCluster(t, clusterOptions{initFlags: []string{"--partitions", "16"}})
	slow, observer := c.nodes[0], c.nodes[2]
	observer.connect().runForEach("SET", listKeys("key", 4000), largeValue[:1000])
	time.Sleep(3 * time.Second)
	startBackup := func(name string) <-chan struct{} {
		return c.startProcess(c.newCommand(observer.executablePath, "backup", filepath.Join(c.directory, name), "--address", observer.httpAddress))
	}
	// The tracer slows the node even without a delay.
	stopTracer, startedAt := slow.delayReads(time.Microsecond), time.Now()
	<-startBackup("first.backup")
	stopTracer()
	timeout := 10*time.Second + 3*time.Since(startedAt)
	require.FileExists(t, filepath.Join(c.directory, "first.backup"))

	defer slow.delayReads(50 * time.Millisecond)()
	exited := startBackup("second.backup")
	isHandled := pollUntil(timeout, func() bool {
		status := observer.getStatus()
		member := status.FindMember(slow.name)
		return isClosed(exited) || member != nil && strings.Contains(member.Demotion, "disk")
	})
	knownissue.AllowFailure(t, "K85", func(t knownissue.T) {
		require.True(t, isHandled, "after %v the backup has not finished, and the disk is not demoted", timeout)
	})
}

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

package benchmark

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// tlsFleet connects devices to servers over pipes, since a process may not have a descriptor for each.
type tlsFleet struct {
	serverConfig, deviceConfig *tls.Config
}

// newTLSFleet uses an RSA key, whose handshakes cost a server the most.
func newTLSFleet(b *testing.B) tlsFleet {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(b, err)
	template := &x509.Certificate{DNSNames: []string{"server"}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(b, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(b, err)
	authorities := x509.NewCertPool()
	authorities.AddCert(certificate)
	return tlsFleet{
		&tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}},
		&tls.Config{RootCAs: authorities, ServerName: "server"},
	}
}

// serveDevice acquires the key that the device names, and closes the connection when the handle ends.
func serveDevice(ctx context.Context, node *roamkv.Node, connection net.Conn) {
	defer connection.Close()
	key, err := bufio.NewReader(connection).ReadString('\n')
	if err != nil {
		return
	}
	session, err := node.Acquire(ctx, strings.TrimSpace(key))
	if err != nil || session.Set(ctx, strings.Repeat("v", benchmarkValueBytes)) != nil {
		return
	}
	if _, err := connection.Write([]byte{0}); err == nil {
		<-session.Lost()
	}
}

// connectDevice returns once node has committed the device's first write.
func (f tlsFleet) connectDevice(ctx context.Context, node *roamkv.Node, number int) (net.Conn, error) {
	deviceEnd, serverEnd := net.Pipe()
	go serveDevice(ctx, node, tls.Server(serverEnd, f.serverConfig))
	connection := tls.Client(deviceEnd, f.deviceConfig)
	if _, err := fmt.Fprintf(connection, "device:%d\n", number); err != nil {
		return nil, err
	}
	_, err := connection.Read(make([]byte, 1))
	return connection, err
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkDrainWithTLS drains a server of 25,000 devices with the default settings. All reconnect to one
// empty server, as behind a balancer that prefers the emptiest.
// The CPU includes the devices and all four nodes.
func BenchmarkDrainWithTLS(b *testing.B) {
	const deviceCount = 25_000
	cluster := testcluster.Start(b, testcluster.Options{Nodes: 4})
	fleet, ctx, draining, empty := newTLSFleet(b), b.Context(), cluster.Node(3), cluster.Node(0)
	closedAt, outages := make([]time.Time, deviceCount), make([]time.Duration, deviceCount)
	var devices sync.WaitGroup
	runConcurrently(b, deviceCount, func(number int) error {
		connection, err := fleet.connectDevice(ctx, draining, number)
		if err != nil {
			return err
		}
		devices.Go(func() {
			_, _ = connection.Read(make([]byte, 1)) // returns when the server closes the connection
			closedAt[number] = time.Now()
			for ctx.Err() == nil {
				if _, err := fleet.connectDevice(ctx, empty, number); err == nil {
					break
				}
			}
			outages[number] = time.Since(closedAt[number])
		})
		return nil
	})

	startedAt, startCPUTime := time.Now(), readCPUTime(b)
	require.NoError(b, draining.Drain(ctx))
	devices.Wait()

	slices.Sort(outages)
	slices.SortFunc(closedAt, time.Time.Compare)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(cluster.Internal(0).Stats().Membership.Expulsions), "expulsions")
	b.ReportMetric(closedAt[0].Sub(startedAt).Seconds(), "delay-s")
	b.ReportMetric(deviceCount/closedAt[deviceCount-1].Sub(closedAt[0]).Seconds(), "reconnects/s")
	b.ReportMetric((readCPUTime(b)-startCPUTime).Seconds()/time.Since(closedAt[0]).Seconds(), "cores")
	b.ReportMetric(outages[deviceCount/2].Seconds()*1000, "outage-p50-ms")
	b.ReportMetric(outages[deviceCount*99/100].Seconds()*1000, "outage-p99-ms")
}

package server_test

import (
	"net"
	"testing"

	"github.com/redis/rueidis"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/roamkvtest"
	"github.com/roamkv/roamkv/server"
)

func TestListedAddressIsInCertificate(t *testing.T) {
	for name, testCase := range map[string]struct {
		dnsNames                     []string
		advertisedHost, expectedHost string
	}{
		"IP address in the certificate": {nil, "", "127.0.0.1"},
		"only a name":                   {[]string{"localhost"}, "", "localhost"},
		"configured":                    {[]string{"localhost"}, "node-0.example.org", "node-0.example.org"},
	} {
		t.Run(name, func(t *testing.T) {
			var policy access.Policy
			clientTLS := accesstest.WriteCertificate(t, &policy, testCase.dnsNames...)
			listeners, err := server.Listen(roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0), server.Config{
				ClientAddress: "127.0.0.1:0", NoPassword: true, AdvertiseClientHost: testCase.advertisedHost,
				CertificateFile: policy.CertificateFile, KeyFile: policy.KeyFile,
			})
			require.NoError(t, err)
			defer listeners.Close()
			client, err := rueidis.NewClient(rueidis.ClientOption{
				InitAddress: []string{listeners.ClientAddress()}, TLSConfig: clientTLS, DisableCache: true, ForceSingleClient: true,
			})
			require.NoError(t, err)
			defer client.Close()

			nodes, err := client.Do(t.Context(), client.B().Arbitrary("ROAM.NODES").Build()).ToArray()
			require.NoError(t, err)
			fields, err := nodes[0].AsStrSlice()
			require.NoError(t, err)
			_, port, _ := net.SplitHostPort(listeners.ClientAddress())
			require.Equal(t, net.JoinHostPort(testCase.expectedHost, port), fields[2])
		})
	}
}

func TestAdvertisedClientHostMustHaveNoPort(t *testing.T) {
	require.NoError(t, server.Config{AdvertiseClientHost: "::1"}.Validate())
	require.ErrorContains(t, server.Config{AdvertiseClientHost: "edge-1:7401"}.Validate(), "without a port")
}

package server_test

import (
	"context"
	"log"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/rueidis"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/server"
)

func ExampleListen() {
	node, err := roamkv.Open(context.Background(), roamkv.Config{DataDir: "data", CredentialsDir: "credentials"})
	if err != nil {
		log.Print(err)
		return
	}
	defer node.Close()

	listeners, err := server.Listen(node, server.Config{ClientAddress: "127.0.0.1:7401", HTTPAddress: "127.0.0.1:7402"})
	if err != nil {
		log.Print(err)
		return
	}
	defer listeners.Close()
}

// readOverRedis returns the value of "key".
func readOverRedis(ctx context.Context, address, password string) (string, error) {
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{address}, Password: password, ForceSingleClient: true, DisableCache: true})
	if err != nil {
		return "", err
	}
	defer client.Close()
	return client.Do(ctx, client.B().Get().Key("key").Build()).ToString()
}

func TestEmbeddedNodeServesBothPorts(t *testing.T) {
	node, ctx := testcluster.Start(t, testcluster.Options{}).Node(0), t.Context()
	listeners, err := server.Listen(node, server.Config{ClientAddress: ":0", HTTPAddress: ":0", Password: "secret"})
	require.NoError(t, err)
	defer func() { require.NoError(t, listeners.Close()) }()
	require.NoError(t, node.Set(ctx, "key", "value"))

	value, err := readOverRedis(ctx, listeners.ClientAddress(), "secret")
	require.NoError(t, err)
	require.Equal(t, "value", value)

	httpClient, err := admin.NewClient(admin.ClientConfig{Address: listeners.HTTPAddress(), Password: "secret"})
	require.NoError(t, err)
	status, err := httpClient.GetStatus(ctx)
	require.NoError(t, err)
	require.Len(t, status.Nodes, 3)

	_, err = httpClient.DrainNode(ctx, "", true)
	require.ErrorContains(t, err, "does not accept drains")
	require.True(t, node.IsReady())
}

func TestPortsRequireGeneratedPasswordByDefault(t *testing.T) {
	node, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context()
	require.NoError(t, node.Set(ctx, "key", "value"))
	passwords := map[string]bool{}
	for range 2 {
		listeners, err := server.Listen(node, server.Config{ClientAddress: ":0", HTTPAddress: ":0"})
		require.NoError(t, err)
		info, err := os.Stat(listeners.PasswordFile())
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode())
		content, err := os.ReadFile(listeners.PasswordFile())
		require.NoError(t, err)
		generated := strings.TrimSpace(string(content))
		passwords[generated] = true

		for _, password := range []string{"", generated} {
			_, err := readOverRedis(ctx, listeners.ClientAddress(), password)
			require.Equal(t, password == generated, err == nil)
			httpClient, err := admin.NewClient(admin.ClientConfig{Address: listeners.HTTPAddress(), Password: password})
			require.NoError(t, err)
			_, err = httpClient.GetStatus(ctx)
			require.Equal(t, password == generated, err == nil)
		}
		require.NoError(t, listeners.Close())
	}
	require.Len(t, passwords, 1, "a restart must keep the password")
	require.Error(t, server.Config{HTTPAddress: ":0", NoPassword: true, Password: "secret"}.Validate())
	require.ErrorIs(t, server.Config{HTTPAddress: "0.0.0.0:0", NoPassword: true}.Validate(), access.ErrInsecure)
}

func TestEphemeralNodeKeepsGeneratedPasswordUntilClose(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	node := cluster.Node(cluster.AddEphemeral())
	require.NoError(t, node.Set(t.Context(), "key", "value"))
	listeners, err := server.Listen(node, server.Config{ClientAddress: ":0"})
	require.NoError(t, err)
	content, err := os.ReadFile(listeners.PasswordFile())
	require.NoError(t, err)
	value, err := readOverRedis(t.Context(), listeners.ClientAddress(), strings.TrimSpace(string(content)))
	require.NoError(t, err)
	require.Equal(t, "value", value)
	require.NoError(t, listeners.Close())
	require.NoDirExists(t, filepath.Dir(listeners.PasswordFile()))
}

func TestServerFollowsBothPasswordFiles(t *testing.T) {
	node, ctx, directory := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context(), t.TempDir()
	require.NoError(t, node.Set(ctx, "key", "value"))
	paths := []string{filepath.Join(directory, "read-write"), filepath.Join(directory, "read-only")}
	writePasswords := func(prefix string) {
		for _, path := range paths {
			require.NoError(t, os.WriteFile(path, []byte(prefix+filepath.Base(path)), 0o600))
		}
	}
	writePasswords("old-")
	listeners, err := server.Listen(node, server.Config{ClientAddress: "127.0.0.1:0", PasswordFile: paths[0], ReadOnlyPasswordFile: paths[1]})
	require.NoError(t, err)
	defer func() { require.NoError(t, listeners.Close()) }()

	writePasswords("new-")

	for _, path := range paths {
		require.Eventually(t, func() bool {
			_, err := readOverRedis(ctx, listeners.ClientAddress(), "new-"+filepath.Base(path))
			return err == nil
		}, testcluster.Timeout, 100*time.Millisecond, path)
		_, err := readOverRedis(ctx, listeners.ClientAddress(), "old-"+filepath.Base(path))
		require.ErrorContains(t, err, "WRONGPASS", path)
	}
}

func TestFailedListenLeavesNoListener(t *testing.T) {
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	config := server.Config{UnixSocket: filepath.Join(t.TempDir(), "s"), HTTPAddress: "0.0.0.0:0"}
	require.ErrorIs(t, config.Validate(), access.ErrInsecure)
	_, err := server.Listen(node, config)
	require.ErrorIs(t, err, access.ErrInsecure)

	occupied, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer occupied.Close()
	config.HTTPAddress = occupied.Addr().String()
	_, err = server.Listen(node, config)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	_, err = net.Dial("unix", config.UnixSocket)
	require.Error(t, err)
}

func TestLoggedConfigOmitsPasswords(t *testing.T) {
	var output strings.Builder
	slog.New(slog.NewTextHandler(&output, nil)).Info("started", "access", server.Config{Password: "secret"})
	require.Contains(t, output.String(), "access.password=true")
	require.NotContains(t, output.String(), "secret")
}

package access_test

import (
	"crypto/tls"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
)

func TestAuthenticate(t *testing.T) {
	both := access.Policy{Password: "writer", ReadOnlyPassword: "reader"}
	require.Equal(t, access.RoleAdmin, both.Authenticate("", "writer").GetRole())
	require.Equal(t, access.RoleReadOnly, both.Authenticate("", "reader").GetRole())
	require.Equal(t, access.RoleNone, both.Authenticate("", "write").GetRole())
	require.Equal(t, access.RoleNone, access.Policy{Password: "writer"}.Authenticate("", "").GetRole())
	require.Equal(t, access.RoleNone, access.Policy{ReadOnlyPassword: "reader"}.Authenticate("", "").GetRole())
	require.Equal(t, access.RoleAdmin, access.Policy{}.Authenticate("", "").GetRole())

	var output strings.Builder
	slog.New(slog.NewTextHandler(&output, nil)).Info("listening", "policy", both)
	require.NotContains(t, output.String(), "writer")
}

func TestOtherAddressesRequirePasswordAndTLS(t *testing.T) {
	var tlsOnly access.Policy
	accesstest.WriteCertificate(t, &tlsOnly)
	complete := tlsOnly
	complete.Password = "0123456789abcdef"
	shortPassword, shortReadOnlyPassword := complete, complete
	shortPassword.Password, shortReadOnlyPassword.ReadOnlyPassword = complete.Password[1:], complete.Password[1:]
	require.NoError(t, shortPassword.Validate("127.0.0.1:0"))
	for _, address := range []string{"0.0.0.0:0", "[::]:0", "192.0.2.1:6379"} {
		for _, policy := range []access.Policy{{}, {Password: "secret"}, tlsOnly} {
			require.ErrorIs(t, policy.Validate(address), access.ErrInsecure)
		}
		require.ErrorIs(t, shortPassword.Validate(address), access.ErrShortPassword)
		require.ErrorIs(t, shortReadOnlyPassword.Validate(address), access.ErrShortPassword)
		require.NoError(t, complete.Validate(address))
	}

	listener, err := access.Policy{}.Listen(":0", slog.Default())
	require.NoError(t, err)
	require.True(t, listener.Addr().(*net.TCPAddr).IP.IsLoopback())
	require.NoError(t, listener.Close())
}

func TestInvalidSettings(t *testing.T) {
	require.ErrorContains(t, access.Policy{KeyFile: "key"}.Validate(":0"), "both a certificate file and a key file")
	require.ErrorContains(t, access.Policy{Password: "a", ReadOnlyPassword: "a"}.Validate(":0"), "must differ")
	require.ErrorIs(t, access.Policy{CertificateFile: "missing", KeyFile: "missing"}.Validate(":0"), os.ErrNotExist)
	require.ErrorContains(t, access.Policy{}.Validate("6379"), `listen address "6379"`)
}

func TestCertificateRotation(t *testing.T) {
	var policy access.Policy
	oldClient := accesstest.WriteCertificate(t, &policy)
	policy, err := policy.FollowCertificate(t.Context(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	listener, err := policy.Listen("127.0.0.1:0", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			_ = accepted.(*tls.Conn).Handshake()
			_ = accepted.Close()
		}
	}()
	connect := func(config *tls.Config) error {
		connection, err := tls.Dial("tcp", listener.Addr().String(), config)
		if err == nil {
			_ = connection.Close()
		}
		return err
	}

	require.NoError(t, connect(oldClient))
	require.NoError(t, os.WriteFile(policy.KeyFile, []byte("partly written"), 0o600))
	require.Eventually(t, func() bool {
		_, _, err := policy.InspectFiles()
		return err != nil
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, connect(oldClient))
	newClient := accesstest.WriteCertificate(t, &policy)
	require.Eventually(t, func() bool { return connect(newClient) == nil }, time.Minute, 10*time.Millisecond)
	require.Error(t, connect(oldClient))

	// The open returns once the reload has opened the FIFO, whose read then blocks, as on a hung volume.
	require.NoError(t, syscall.Mkfifo(policy.KeyFile+".fifo", 0o600))
	require.NoError(t, os.Rename(policy.KeyFile+".fifo", policy.KeyFile))
	writer, err := os.OpenFile(policy.KeyFile, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, connect(newClient))
	_, expiresAt, err := policy.InspectFiles()
	require.NoError(t, err)
	require.NotZero(t, expiresAt)
}

func TestUnixSocket(t *testing.T) {
	directory, err := os.MkdirTemp("", "access") // t.TempDir can be too long for a socket
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "socket")
	crashed, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	require.NoError(t, err)
	crashed.SetUnlinkOnClose(false)
	_, err = access.Policy{}.ListenUnix(path)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	require.NoError(t, crashed.Close())

	listener, err := access.Policy{}.ListenUnix(path)
	require.NoError(t, err)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
	require.NoError(t, listener.Close())

	require.NoError(t, os.WriteFile(path, nil, 0o600))
	_, err = access.Policy{}.ListenUnix(path)
	require.ErrorContains(t, err, "not a socket")
}

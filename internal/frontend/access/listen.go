package access

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/roamkv/roamkv/internal/support/connlimit"
)

// ErrInsecure reports a listener that other hosts could reach without a password
// or without TLS.
var ErrInsecure = errors.New("an address other than loopback requires a password and a TLS certificate")

// minPasswordBytes makes guessing a random password infeasible. Throttling
// failed attempts instead would let one client lock out others at its address.
const minPasswordBytes = 16

// ErrShortPassword reports a password that other hosts could guess.
var ErrShortPassword = fmt.Errorf(
	"an address other than loopback requires passwords of at least %d bytes; 'openssl rand -hex 32' generates one", minPasswordBytes)

// Validate checks, without listening, that the policy is valid for the TCP
// address and that its certificate loads.
func (p Policy) Validate(address string) error {
	_, _, err := p.prepareListener(address)
	return err
}

// Listen listens on the TCP address, with TLS if the policy has a certificate.
// An address without a host, such as ":6379", means 127.0.0.1. The logger
// reports the errors that Accept retries.
func (p Policy) Listen(address string, logger *slog.Logger) (net.Listener, error) {
	listener, tlsConfig, err := p.ListenTCP(address)
	if err != nil {
		return nil, err
	}
	if listener = connlimit.NewRetryingListener(listener, logger); tlsConfig == nil {
		return listener, nil
	}
	return tls.NewListener(listener, tlsConfig), nil
}

// ListenTCP is Listen for a caller that applies TLS itself, which it must do
// if the returned configuration is not nil.
func (p Policy) ListenTCP(address string) (net.Listener, *tls.Config, error) {
	resolved, certificates, err := p.prepareListener(address)
	if err != nil {
		return nil, nil, err
	}
	unfiltered, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, nil, err
	}
	listener := p.Filter.wrapListener(unfiltered)
	if certificates == nil {
		return listener, nil, nil
	}
	return listener, &tls.Config{
		MinVersion: tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return certificates.current.Load().certificate, nil
		},
	}, nil
}

// prepareListener resolves address once, so that the address that is checked is
// the address that is bound.
func (p Policy) prepareListener(address string) (*net.TCPAddr, *certificateSource, error) {
	if err := p.validateSettings(); err != nil {
		return nil, nil, err
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, nil, fmt.Errorf("listen address %q: %w", address, err)
	}
	if resolved.IP == nil {
		resolved.IP = net.IPv4(127, 0, 0, 1)
	}
	if !resolved.IP.IsLoopback() {
		if err := p.validateForOtherHosts(); err != nil {
			return nil, nil, fmt.Errorf("listen address %q: %w", address, err)
		}
	}
	certificates, err := p.loadCertificate()
	return resolved, certificates, err
}

func (p Policy) validateForOtherHosts() error {
	if !p.RequiresPassword() || !p.UsesTLS() {
		return ErrInsecure
	}
	readWrite, readOnly, _ := p.listPasswords() // the previous passwords stay in use
	if findMinLength(slices.Concat(readWrite, readOnly, p.UsersFile.getTable().passwords)) < minPasswordBytes {
		return ErrShortPassword
	}
	return nil
}

// ListenUnix listens, without TLS, on a Unix socket that only the current user
// can open. It replaces a socket that a crashed process left at path.
func (p Policy) ListenUnix(path string) (net.Listener, error) {
	if err := p.validateSettings(); err != nil {
		return nil, err
	}
	if err := removeStaleSocket(path); err != nil {
		return nil, err
	}
	// The socket is bound in a private directory and then linked to path, so
	// that it is never reachable with the permissions that the umask gives it.
	directory, err := os.MkdirTemp(filepath.Dir(path), ".")
	if err != nil {
		return nil, fmt.Errorf("unix socket %s: %w", path, err)
	}
	defer os.RemoveAll(directory)
	privatePath := filepath.Join(directory, "s")
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: privatePath})
	if err != nil {
		return nil, fmt.Errorf("unix socket %s: %w", path, err)
	}
	listener.SetUnlinkOnClose(false)
	if err = os.Chmod(privatePath, 0o600); err == nil {
		err = os.Link(privatePath, path)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("unix socket %s: %w", path, err), listener.Close())
	}
	return &unixListener{UnixListener: listener, path: path}, nil
}

func removeStaleSocket(path string) error {
	info, err := os.Lstat(path)
	if err != nil {
		return nil // creating the socket reports anything but absence
	}
	if info.Mode().Type() != fs.ModeSocket {
		return fmt.Errorf("unix socket %s: the path exists and is not a socket", path)
	}
	connection, err := net.Dial("unix", path)
	if err == nil {
		return errors.Join(fmt.Errorf("unix socket %s: %w", path, syscall.EADDRINUSE), connection.Close())
	}
	if !errors.Is(err, syscall.ECONNREFUSED) {
		return err
	}
	return os.Remove(path)
}

// unixListener removes its socket when it is closed.
type unixListener struct {
	*net.UnixListener
	path string
}

func (l *unixListener) Addr() net.Addr { return &net.UnixAddr{Net: "unix", Name: l.path} }

func (l *unixListener) Close() error {
	if err := l.UnixListener.Close(); err != nil {
		return err
	}
	return os.Remove(l.path)
}

package server

import (
	"net"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// advertiseAddress returns the address at which clients reach the listener at listenAddress, and
// can verify its certificate. It returns "" if there is no listener, or only this host can open it.
func (c Config) advertiseAddress(listenAddress string, policy access.Policy, served *node.Node) string {
	if listenAddress == "" {
		return ""
	}
	host, port, err := net.SplitHostPort(resolveListenAddress(listenAddress, served.Address()))
	if err != nil {
		return ""
	}
	if c.AdvertiseClientHost != "" {
		return net.JoinHostPort(c.AdvertiseClientHost, port)
	}
	if host, err = policy.FindCertifiedHost(host, served.Name()); err != nil {
		c.Logger.Warn("clients cannot verify this node at the address that it publishes; add that host to the certificate, or set advertise_client_host", "error", err)
	}
	return net.JoinHostPort(host, port)
}

// resolveListenAddress returns the address of a listener for whoever reaches peerAddress,
// or "" if only this host can open it. It prefers the advertised name, which a certificate can have.
func resolveListenAddress(listenAddress, peerAddress string) string {
	// Both addresses have been listened on or dialled, so they are valid.
	listenHost, port, _ := net.SplitHostPort(listenAddress)
	peerHost, _, _ := net.SplitHostPort(peerAddress)
	switch bound := net.ParseIP(listenHost); {
	case bound.IsUnspecified(), bound.IsLoopback() && peerHost == "localhost":
		return net.JoinHostPort(peerHost, port)
	case bound.IsLoopback() && !net.ParseIP(peerHost).IsLoopback():
		return ""
	}
	return listenAddress
}

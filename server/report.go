package server

import (
	"net"
	"net/url"

	"github.com/roamkv/roamkv/internal/access"
	"github.com/roamkv/roamkv/internal/node"
)

// buildReport describes the listeners for the status of the cluster.
func (s *Server) buildReport(policy access.Policy, version, peerAddress string) node.ServerReport {
	report := node.ServerReport{Version: version, HasHTTP: s.http != nil}
	if s.http != nil {
		report.URL = buildURL(s.http.Address(), peerAddress, policy.UsesTLS())
	}
	var err error
	if report.PasswordCount, report.ClientCertificateExpiresAt, err = policy.InspectFiles(); err != nil {
		report.ReloadError = err.Error()
	}
	return report
}

// buildURL returns the status page's URL for whoever reaches peerAddress, or "" if
// only this host can open it. It prefers the advertised name, which a certificate can have.
func buildURL(httpAddress, peerAddress string, usesTLS bool) string {
	link := url.URL{Scheme: "http", Host: httpAddress, Path: "/"}
	if usesTLS {
		link.Scheme = "https"
	}
	peerHost := (&url.URL{Host: peerAddress}).Hostname()
	switch bound := net.ParseIP(link.Hostname()); {
	case bound.IsUnspecified(), bound.IsLoopback() && peerHost == "localhost":
		link.Host = net.JoinHostPort(peerHost, link.Port())
	case bound.IsLoopback() && !net.ParseIP(peerHost).IsLoopback():
		return ""
	}
	return link.String()
}

package server

import (
	"net/url"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// buildReport describes the listeners for the status of the cluster.
func (s *Server) buildReport(policy access.Policy, version, peerAddress string) monitor.ServerReport {
	report := monitor.ServerReport{Version: version, HasHTTP: s.http != nil}
	if s.client != nil {
		report.IsAtConnectionLimit, report.Limits = s.client.IsAtConnectionLimit(), s.client.Stats().Limits
	}
	if s.http != nil {
		report.URL = buildURL(s.http.Address(), peerAddress, policy.UsesTLS())
	}
	var err error
	if report.PasswordCount, report.ClientCertificateExpiresAt, err = policy.InspectFiles(); err != nil {
		report.ReloadError = err.Error()
	}
	return report
}

// buildURL returns the status page's URL, or "" if only this host can open it.
func buildURL(httpAddress, peerAddress string, usesTLS bool) string {
	link := url.URL{Scheme: "http", Host: node.ResolveListenAddress(httpAddress, peerAddress), Path: "/"}
	if link.Host == "" {
		return ""
	}
	if usesTLS {
		link.Scheme = "https"
	}
	return link.String()
}

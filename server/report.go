package server

import (
	"net/url"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// buildReport describes the listeners for the status of the cluster.
func (s *Server) buildReport(policy access.Policy, version, statusURL string) monitor.ServerReport {
	report := monitor.ServerReport{Version: version, HasHTTP: s.http != nil, URL: statusURL}
	if s.client != nil {
		report.IsAtConnectionLimit, report.Limits = s.client.IsAtConnectionLimit(), s.client.Stats().Limits
	}
	var err error
	if report.PasswordCount, report.ClientCertificateExpiresAt, err = policy.InspectFiles(); err != nil {
		report.ReloadError = err.Error()
	}
	return report
}

// buildURL returns the status page's URL, or "" if httpAddress is.
func buildURL(httpAddress string, usesTLS bool) string {
	link := url.URL{Scheme: "http", Host: httpAddress, Path: "/"}
	if link.Host == "" {
		return ""
	}
	if usesTLS {
		link.Scheme = "https"
	}
	return link.String()
}

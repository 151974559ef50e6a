package credentials

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"slices"
	"time"
)

// Summary shows how far a node is in a rotation. Authorities appear by fingerprint.
type Summary struct {
	// ExpiresAt is the earliest expiry in the node certificate's chain.
	ExpiresAt time.Time `json:"expires_at"`
	// AuthorityExpiresFirst is set if that is the expiry of an authority, which a new node certificate cannot postpone.
	AuthorityExpiresFirst bool `json:"authority_expires_first,omitempty"`
	// Fingerprint and IssuedAt are those of the node certificate.
	Fingerprint string    `json:"fingerprint,omitempty"`
	IssuedAt    time.Time `json:"issued_at,omitzero"`
	// IsShared is set if 'roamkv credentials' has issued the node certificate, which is then meant for all nodes.
	IsShared bool `json:"shared,omitempty"`
	// Authority is the root of that chain.
	Authority string `json:"authority"`
	// TrustedAuthorities are those of ca.crt, in its order and without repeats. A rotation appends its new one, whose dates may be earlier.
	TrustedAuthorities []string `json:"trusted_authorities"`
}

// GetSummary describes the credentials in use.
func (c *Credentials) GetSummary() Summary { return c.current.Load().summary }

// newSummary takes a verified path from the node certificate to an authority.
func newSummary(path, trusted []*x509.Certificate) Summary {
	summary := Summary{
		ExpiresAt: slices.MinFunc(path, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter,
		Authority: formatFingerprint(path[len(path)-1]), Fingerprint: formatFingerprint(path[0]), IssuedAt: estimateIssueTime(path[0]),
		IsShared: path[0].Subject.CommonName == nodeCommonName && hasDefaultValidity(path[0]),
	}
	summary.AuthorityExpiresFirst = slices.ContainsFunc(path[1:], func(issuer *x509.Certificate) bool { return issuer.NotAfter.Equal(summary.ExpiresAt) })
	for _, authority := range trusted {
		if fingerprint := formatFingerprint(authority); !slices.Contains(summary.TrustedAuthorities, fingerprint) {
			summary.TrustedAuthorities = append(summary.TrustedAuthorities, fingerprint)
		}
	}
	return summary
}

// hasDefaultValidity recognizes the certificates of issueCertificate by their period of validity.
func hasDefaultValidity(certificate *x509.Certificate) bool {
	return certificate.NotAfter.Sub(certificate.NotBefore) == clockSkewMargin+validity
}

// estimateIssueTime undoes the backdating of issueCertificate.
func estimateIssueTime(certificate *x509.Certificate) time.Time {
	if hasDefaultValidity(certificate) {
		return certificate.NotBefore.Add(clockSkewMargin)
	}
	return certificate.NotBefore
}

// formatFingerprint returns the first four bytes of the SHA-256 fingerprint.
func formatFingerprint(certificate *x509.Certificate) string {
	digest := sha256.Sum256(certificate.Raw)
	return hex.EncodeToString(digest[:4])
}

package credentials

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSummaryListsAppendedAuthorityLastDespiteEarlierDate(t *testing.T) {
	former, appended := &x509.Certificate{Raw: []byte("former"), NotBefore: time.Unix(2, 0)}, &x509.Certificate{Raw: []byte("appended"), NotBefore: time.Unix(1, 0)}
	summary := newSummary([]*x509.Certificate{former}, []*x509.Certificate{former, appended})
	require.Equal(t, []string{formatFingerprint(former), formatFingerprint(appended)}, summary.TrustedAuthorities)
}

func TestSummaryTellsWhichCertificateExpiresFirst(t *testing.T) {
	early, late := &x509.Certificate{NotAfter: time.Unix(1, 0)}, &x509.Certificate{NotAfter: time.Unix(2, 0)}
	require.False(t, newSummary([]*x509.Certificate{early, late}, nil).AuthorityExpiresFirst)
	require.True(t, newSummary([]*x509.Certificate{late, early}, nil).AuthorityExpiresFirst)
	require.True(t, newSummary([]*x509.Certificate{late, early, late}, nil).AuthorityExpiresFirst)
}

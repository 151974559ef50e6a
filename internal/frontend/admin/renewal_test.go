package admin

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

func TestMissedRenewalsAreReportedIfEveryNodeHasAnotherCertificate(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	_, err := credentials.Create(directory)
	require.NoError(t, err)
	reports := map[string]*monitor.Report{}
	for index := range 3 {
		require.NoError(t, credentials.Renew(directory))
		loaded, err := credentials.Load(directory)
		require.NoError(t, err)
		reports[fmt.Sprint("node-", index)] = &monitor.Report{Certificate: loaded.GetSummary()}
	}
	problems := listRotationProblems(reports)
	require.Len(t, problems, 1)
	require.Len(t, problems[0].Nodes, 2)
}

func TestOutdatedAuthoritiesAreReportedWhateverTheNodeIsNamed(t *testing.T) {
	// Each letter is an authority. Every node certificate is from the first that its node trusts.
	for _, lists := range []struct{ outdated, current string }{{"AB", "BC"}, {"AB", "C"}, {"A", "B"}, {"A", "AB"}} {
		for _, outdatedName := range []string{"node-0", "node-2"} {
			reports := map[string]*monitor.Report{}
			for index := range 3 {
				name, trusted := fmt.Sprint("node-", index), lists.current
				if name == outdatedName {
					trusted = lists.outdated
				}
				reports[name] = &monitor.Report{Certificate: credentials.Summary{Authority: trusted[:1], TrustedAuthorities: strings.Split(trusted, "")}}
			}
			problems := listRotationProblems(reports)
			require.Len(t, problems, 1, lists)
			require.Equal(t, []string{outdatedName}, problems[0].Nodes, lists)
			require.Equal(t, outdatedName+": ca.crt lacks the new authority "+lists.current[len(lists.current)-1:], problems[0].Cause)
		}
	}
}

// Unlike 'roamkv credentials', other tools do not backdate a certificate by a day.
func TestMissedRenewalOfRecentExternalCertificateIsReported(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	_, err := credentials.Create(directory)
	require.NoError(t, err)
	loadReport := func() *monitor.Report {
		loaded, err := credentials.Load(directory)
		require.NoError(t, err)
		return &monitor.Report{Certificate: loaded.GetSummary()}
	}
	certificatePath := filepath.Join(directory, credentials.NodeCertificateFile)
	authority, err := tls.LoadX509KeyPair(filepath.Join(directory, credentials.AuthorityCertificateFile), filepath.Join(directory, credentials.AuthorityKeyFile))
	require.NoError(t, err)
	node, err := tls.LoadX509KeyPair(certificatePath, filepath.Join(directory, credentials.NodeKeyFile))
	require.NoError(t, err)
	node.Leaf.NotBefore = time.Now().Add(-time.Minute)
	encoded, err := x509.CreateCertificate(rand.Reader, node.Leaf, authority.Leaf, node.Leaf.PublicKey, authority.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
	outdated := loadReport()

	require.NoError(t, credentials.Renew(directory))

	problems := listRotationProblems(map[string]*monitor.Report{"outdated": outdated, "renewed": loadReport()})
	require.Len(t, problems, 1)
	require.Equal(t, []string{"outdated"}, problems[0].Nodes)
}

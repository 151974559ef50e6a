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
	"github.com/roamkv/roamkv/internal/testing/knownissue"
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

func loadCertificateReport(t *testing.T, directory string) *monitor.Report {
	loaded, err := credentials.Load(directory)
	require.NoError(t, err)
	return &monitor.Report{Certificate: loaded.GetSummary()}
}

// issueExternalCertificate keeps the subject of node.crt. Unlike 'roamkv credentials', other tools do not backdate by a day.
func issueExternalCertificate(t *testing.T, directory string) {
	certificatePath := filepath.Join(directory, credentials.NodeCertificateFile)
	authority, err := tls.LoadX509KeyPair(filepath.Join(directory, credentials.AuthorityCertificateFile), filepath.Join(directory, credentials.AuthorityKeyFile))
	require.NoError(t, err)
	node, err := tls.LoadX509KeyPair(certificatePath, filepath.Join(directory, credentials.NodeKeyFile))
	require.NoError(t, err)
	node.Leaf.NotBefore = time.Now().Add(-time.Minute)
	node.Leaf.SerialNumber = nil // selects a random one
	encoded, err := x509.CreateCertificate(rand.Reader, node.Leaf, authority.Leaf, node.Leaf.PublicKey, authority.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
}

func TestExternalCertificateForEachNodeIsNoProblem(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	_, err := credentials.Create(directory)
	require.NoError(t, err)
	reports := map[string]*monitor.Report{}
	for index := range 3 {
		issueExternalCertificate(t, directory)
		reports[fmt.Sprint("node-", index)] = loadCertificateReport(t, directory)
	}

	require.Empty(t, listRotationProblems(reports))
}

func TestExternalCertificateForEachHostIsNoProblem(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	_, err := credentials.Create(directory)
	require.NoError(t, err)
	reports := map[string]*monitor.Report{}
	for index := range 6 {
		if index%2 == 0 {
			issueExternalCertificate(t, directory)
		}
		reports[fmt.Sprint("node-", index)] = loadCertificateReport(t, directory)
	}

	knownissue.ExpectFailure(t, "K792", func(t knownissue.T) { require.Empty(t, listRotationProblems(reports)) })
}

func TestMissedRenewalOfRecentExternalCertificateIsReported(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	_, err := credentials.Create(directory)
	require.NoError(t, err)
	issueExternalCertificate(t, directory)
	outdated := loadCertificateReport(t, directory)

	require.NoError(t, credentials.Renew(directory))

	problems := listRotationProblems(map[string]*monitor.Report{"outdated": outdated, "renewed": loadCertificateReport(t, directory)})
	require.Len(t, problems, 1)
	require.Equal(t, []string{"outdated"}, problems[0].Nodes)
}

func TestMissingAuthorityIsReportedIfAnotherNodeListsItTwice(t *testing.T) {
	directory, otherDirectory := filepath.Join(t.TempDir(), "credentials"), filepath.Join(t.TempDir(), "credentials")
	var authorities []string
	for _, path := range []string{directory, otherDirectory} {
		_, err := credentials.Create(path)
		require.NoError(t, err)
		encoded, err := os.ReadFile(filepath.Join(path, credentials.AuthorityCertificateFile))
		require.NoError(t, err)
		authorities = append(authorities, string(encoded))
	}
	outdated := loadCertificateReport(t, directory)
	for _, suffix := range []string{authorities[1], authorities[0] + authorities[1], authorities[0]} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, credentials.AuthorityCertificateFile), []byte(authorities[0]+authorities[1]+suffix), 0o600))

		problems := listRotationProblems(map[string]*monitor.Report{"node-0": outdated, "node-1": loadCertificateReport(t, directory), "node-2": outdated})

		require.Len(t, problems, 1)
		require.Equal(t, []string{"node-0", "node-2"}, problems[0].Nodes)
	}
}

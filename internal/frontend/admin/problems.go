package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

const (
	expiryWarningPeriod = 30 * 24 * time.Hour
	// maxFailureRatio is the share of a node's requests that may fail in a healthy cluster.
	maxFailureRatio = 0.01
	// ephemeralStartPeriod is for how long a new ephemeral node may be not ready in a healthy cluster.
	ephemeralStartPeriod = 10 * time.Second
)

// listNodeProblems returns what the reports show, and who sent none. The reports
// were requested from the members of before.
func listNodeProblems(before Status, status *Status, reports map[string]*monitor.Report) []monitor.Problem {
	var problems, failing monitor.ProblemSet
	for _, member := range status.Nodes {
		wasAsked := slices.ContainsFunc(before.Nodes, func(asked Member) bool { return asked.Incarnation == member.Incarnation })
		if wasAsked && reports[member.Name] == nil && !status.isAbsent(member.Name) {
			problems.Add(member.Name, monitor.Problem{
				IsCritical: !member.IsEphemeral, Cause: "no answer to " + status.Self.Name,
				Repair: "run 'roamkv status' at that node, and check its load and the network",
			})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		report := reports[name]
		// Some ephemeral nodes of a fleet are always starting or stopping, and get no clients meanwhile.
		if report.IsEphemeral && !report.HasFailed && (report.IsDraining || status.FindMember(name) == nil || time.Since(report.StartedAt) < ephemeralStartPeriod && !report.IsReady) {
			continue
		}
		problems.Add(name, report.Problems...)
		problems.Add(name, listConfigurationProblems(report, len(status.Nodes))...)
		if report.FailuresPerSecond > maxFailureRatio*report.OperationsPerSecond {
			failing.Add(name, monitor.Problem{IsCritical: true, Cause: "requests time out or are refused"})
		}
	}
	listed := problems.List()
	for _, problem := range failing.List() {
		if !monitor.HasCritical(listed) && !monitor.HasCritical(status.Problems) {
			problem.Repair = "look for a hot key with 'roamkv hot-keys', check the CPU and the disks, or add nodes"
		}
		listed = append(listed, problem)
	}
	return listed
}

func listConfigurationProblems(report *monitor.Report, memberCount int) (problems []monitor.Problem) {
	checkExpiry := func(subject string, expiresAt time.Time, repair string) {
		if !expiresAt.IsZero() && time.Until(expiresAt) < expiryWarningPeriod {
			cause := fmt.Sprintf("%s is valid only until %s", subject, expiresAt.UTC().Format(time.RFC3339))
			problems = append(problems, monitor.Problem{IsCritical: time.Until(expiresAt) < 0, Cause: cause, Repair: repair})
		}
	}
	if report.Certificate.AuthorityExpiresFirst {
		checkExpiry("the authority of the node certificate", report.Certificate.ExpiresAt, "replace the authority, starting with 'roamkv credentials add-ca'")
	} else {
		checkExpiry("the node certificate", report.Certificate.ExpiresAt, "run 'roamkv credentials renew', and copy node.crt and node.key")
	}
	checkExpiry("the certificate for clients", report.ClientCertificateExpiresAt, "replace tls_cert_file and tls_key_file")
	if report.ReloadError != "" {
		problems = append(problems, monitor.Problem{Cause: report.ReloadError, Repair: "correct the file before the next restart; its previous contents stay in use"})
	}
	if report.IsAtConnectionLimit {
		problems = append(problems, monitor.Problem{
			IsCritical: true, Cause: "it is at its connection limit, so it refuses new Redis clients",
			Repair: "look for leaked connections with 'ss -tn', or restart it with a higher --max-connections and limit on file descriptors",
		})
	}
	if report.IsZoneUnset && !report.IsEphemeral && memberCount > 1 {
		problems = append(problems, monitor.Problem{
			Cause:  "no zone is set, so all copies of a record can be in one rack or availability zone",
			Repair: "restart with --zone, which may be the host name if the hosts fail independently",
		})
	}
	return problems
}

// listRotationProblems names the nodes that have missed a step of a rotation which others have made.
func listRotationProblems(reports map[string]*monitor.Report) []monitor.Problem {
	var maxPasswordCount int
	names := slices.Sorted(maps.Keys(reports))
	for _, name := range names {
		maxPasswordCount = max(maxPasswordCount, reports[name].PasswordCount)
	}
	newest := findNewestAuthority(reports)
	var isNewestInUse, isOldRemoved bool
	for _, report := range reports {
		isNewestInUse = isNewestInUse || report.Certificate.Authority == newest
		isOldRemoved = isOldRemoved || slices.Equal(report.Certificate.TrustedAuthorities, []string{newest})
	}
	var problems monitor.ProblemSet
	newestFingerprint := findNewestSharedCertificate(reports)
	for _, name := range names {
		switch certificate := reports[name].Certificate; {
		case !slices.Contains(certificate.TrustedAuthorities, newest):
			problems.Add(name, monitor.Problem{
				IsCritical: isNewestInUse, Cause: "ca.crt lacks the new authority " + newest,
				Repair: "copy ca.crt, or it refuses new connections from nodes with a renewed certificate",
			})
		case certificate.Authority != newest && isNewestInUse:
			problems.Add(name, monitor.Problem{
				IsCritical: isOldRemoved, Cause: "the node certificate is still from the old authority " + certificate.Authority,
				Repair: "copy the renewed node.crt and node.key before 'roamkv credentials remove-old-ca'",
			})
		case len(certificate.TrustedAuthorities) > 1 && isOldRemoved:
			problems.Add(name, monitor.Problem{Cause: "ca.crt still has an old authority", Repair: "copy the ca.crt of 'roamkv credentials remove-old-ca'"})
		case newestFingerprint != "" && certificate.Fingerprint != newestFingerprint:
			problems.Add(name, monitor.Problem{Cause: "the node certificate is older than that of other nodes", Repair: "copy the renewed node.crt and node.key"})
		}
		if count := reports[name].PasswordCount; 0 < count && count < maxPasswordCount {
			problems.Add(name, monitor.Problem{
				Cause: fmt.Sprintf("the number of passwords is %d, but %d on other nodes", count, maxPasswordCount), Repair: "give every node the same password files",
			})
		}
	}
	return problems.List()
}

// findNewestAuthority returns the authority that ends the most nodes' ca.crt, and that none has before another.
func findNewestAuthority(reports map[string]*monitor.Report) (newest string) {
	lastCounts, isSuperseded := map[string]int{}, map[string]bool{}
	for _, report := range reports {
		trusted := report.Certificate.TrustedAuthorities
		for index, authority := range trusted {
			if index == len(trusted)-1 {
				lastCounts[authority]++
			} else {
				isSuperseded[authority] = true
			}
		}
	}
	for _, authority := range slices.Sorted(maps.Keys(lastCounts)) {
		if newest == "" || isSuperseded[newest] && !isSuperseded[authority] ||
			isSuperseded[newest] == isSuperseded[authority] && lastCounts[authority] > lastCounts[newest] {
			newest = authority
		}
	}
	return newest
}

// findNewestSharedCertificate returns the fingerprint of the newest node certificate, or "" if
// each of three or more nodes has its own from an external authority.
func findNewestSharedCertificate(reports map[string]*monitor.Report) string {
	var certificates []credentials.Summary
	nodeCounts := map[string]int{}
	for _, report := range reports {
		certificates = append(certificates, report.Certificate)
		nodeCounts[report.Certificate.Fingerprint]++
	}
	hasExternal := slices.ContainsFunc(certificates, func(certificate credentials.Summary) bool { return !certificate.IsShared })
	if len(nodeCounts) < 2 || hasExternal && len(nodeCounts) == len(certificates) && len(certificates) > 2 {
		return ""
	}
	// IssuedAt has a resolution of one second.
	return slices.MaxFunc(certificates, func(a, b credentials.Summary) int {
		return cmp.Or(a.IssuedAt.Compare(b.IssuedAt), nodeCounts[a.Fingerprint]-nodeCounts[b.Fingerprint], cmp.Compare(a.Fingerprint, b.Fingerprint))
	}).Fingerprint
}

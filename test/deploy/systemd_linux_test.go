package deploy

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/support/freeport"
)

// serviceUnit has the words of each directive of the systemd unit.
type serviceUnit map[string][]string

func readServiceUnit(t *testing.T) serviceUnit {
	unit := serviceUnit{}
	for line := range strings.Lines(string(readFile(t, repositoryRoot, "deploy/systemd/roamkv.service"))) {
		if name, value, found := strings.Cut(line, "="); found && !strings.HasPrefix(line, "#") {
			unit[name] = append(unit[name], strings.Fields(value)...)
		}
	}
	return unit
}

// expandSystemCalls replaces each group in names by its system calls.
func expandSystemCalls(t *testing.T, names ...string) (calls []string) {
	for _, name := range names {
		if !strings.HasPrefix(name, "@") {
			calls = append(calls, name)
			continue
		}
		output, err := exec.CommandContext(t.Context(), "systemd-analyze", "syscall-filter", name).Output()
		require.NoError(t, err)
		calls = append(calls, expandSystemCalls(t, findAll(`(?m)^\s+([@\w-]+)$`, string(output))...)...)
	}
	return calls
}

// impliedFilters has the system calls that a directive refuses in spite of SystemCallFilter, from systemd.exec(5).
var impliedFilters = map[string][]string{
	"LockPersonality":       {"personality"},
	"PrivateDevices":        {"@raw-io"},
	"ProtectClock":          {"@clock"},
	"ProtectHostname":       {"sethostname", "setdomainname"},
	"ProtectKernelLogs":     {"syslog"},
	"ProtectKernelModules":  {"@module"},
	"ProtectKernelTunables": {"_sysctl"},
	"RestrictNamespaces":    {"setns", "unshare"},
	"RestrictRealtime":      {"sched_setscheduler", "sched_setattr"},
}

func (u serviceUnit) listPermittedCalls(t *testing.T) []string {
	calls := expandSystemCalls(t, u["SystemCallFilter"]...)
	for directive, filter := range impliedFilters {
		if u[directive] != nil {
			refused := expandSystemCalls(t, filter...)
			calls = slices.DeleteFunc(calls, func(call string) bool { return slices.Contains(refused, call) })
		}
	}
	return calls
}

// findAll returns the distinct values of the first group of pattern in text.
func findAll(pattern, text string) (values []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		values = append(values, match[1])
	}
	slices.Sort(values)
	return slices.Compact(values)
}

// traceNode serves a request on each listener of a node with arguments, ends it with signal, and returns its system calls.
func traceNode(t *testing.T, executable, directory string, signal syscall.Signal, arguments ...string) string {
	port, err := freeport.Default.Reserve(3)
	require.NoError(t, err)
	defer freeport.Release(port, 3)
	tracePath, socketPath := filepath.Join(t.TempDir(), "trace"), filepath.Join(directory, "socket")
	command := exec.CommandContext(t.Context(), "strace", slices.Concat([]string{
		"-f", "-qq", "-o", tracePath, executable, "serve", "--name", "node", "--data-dir", "data", "--credentials-dir", "credentials",
		"--listen-address", fmt.Sprint("localhost:", port), "--client-address", freeport.FormatAddress(port + 1), "--http-address", freeport.FormatAddress(port + 2),
		"--unix-socket", socketPath, "--same-user-only", "--pprof", "--lease-reads",
	}, arguments)...)
	// systemd sets HOME to the user's home directory, which the manual puts at the state directory.
	command.Dir, command.Env = directory, []string{"HOME=" + filepath.Join(directory, "data")}
	command.Stdout, command.Stderr, command.SysProcAttr = t.Output(), t.Output(), &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	require.NoError(t, command.Start())

	scheme, tlsConfig := "http", (*tls.Config)(nil)
	if slices.Contains(arguments, "--tls-cert-file") {
		scheme, tlsConfig = "https", &tls.Config{InsecureSkipVerify: true} //nolint:gosec // The test has started this server.
	}
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	callHTTP := func(t require.TestingT, path, password string) {
		request, err := http.NewRequest(http.MethodGet, scheme+"://"+freeport.FormatAddress(port+2)+path, nil) //nolint:noctx // The node's exit ends it.
		require.NoError(t, err)
		request.SetBasicAuth("", password)
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode, path)
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) { callHTTP(t, "/readyz", "") }, timeout, pollInterval)
	passwordPath := "data/password"
	if index := slices.Index(arguments, "--password-file"); index >= 0 {
		passwordPath = arguments[index+1]
	}
	password := strings.TrimSpace(string(readFile(t, directory, passwordPath)))
	callHTTP(t, "/v1/status", password)
	callHTTP(t, "/debug/pprof/profile?seconds=1", password)
	for _, options := range []*redis.Options{{Addr: freeport.FormatAddress(port + 1), TLSConfig: tlsConfig}, {Network: "unix", Addr: socketPath}} {
		options.Password = password
		client := redis.NewClient(options)
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			require.NoError(collect, client.Set(t.Context(), "key", "value", 0).Err())
		}, timeout, pollInterval)
		require.NoError(t, client.Close())
	}

	pid, err := strconv.Atoi(strings.Fields(string(readFile(t, tracePath)))[0])
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, signal))
	_ = command.Wait() // strace ends like the node, and after its children.
	return string(readFile(t, tracePath))
}

func TestUnitPermitsWhatEverySettingNeeds(t *testing.T) {
	for _, program := range []string{"strace", "systemd-analyze"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	executable, unit := buildImage(t), readServiceUnit(t)
	directory, err := os.MkdirTemp("", "unit") // The path of a socket must be short.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	runScript(t, directory, `
		openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=node -addext subjectAltName=DNS:localhost -keyout key -out certificate
		openssl rand -hex 32 >password; openssl rand -hex 32 >read-only; chmod 600 key password read-only
		`+executable+` credentials create credentials
		`+executable+` init --name node --data-dir data --credentials-dir credentials --nodes 1 --partitions 8`)
	trace := traceNode(t, executable, directory, syscall.SIGABRT) + traceNode(t, executable, directory, syscall.SIGTERM,
		"--password-file", "password", "--read-only-password-file", "read-only", "--tls-cert-file", "certificate", "--tls-key-file", "key",
		"--exit-watcher-file", "watcher", "--log-format", "json")

	calls := findAll(`(?m)^\d+ +(\w+)\(`, trace)
	require.Subset(t, calls, []string{"adjtimex", "memfd_create", "socket"}, "the trace is incomplete")
	permitted := unit.listPermittedCalls(t)
	assert.Empty(t, slices.DeleteFunc(calls, func(call string) bool { return slices.Contains(permitted, call) }), "refused system calls")
	assert.Subset(t, unit["RestrictAddressFamilies"], findAll(`socket\((\w+)`, trace))
	assert.Empty(t, findAll(`(PROT_WRITE\|PROT_EXEC|mprotect\(.*PROT_EXEC|CLONE_NEW\w+)`, trace), "MemoryDenyWriteExecute and RestrictNamespaces")

	// The node writes only where its settings point, and to files of its own process.
	for _, path := range findAll(`openat\(AT_FDCWD, "(/[^"]*)", [\w|]*O_(?:WRONLY|RDWR|CREAT)`, trace) {
		assert.Regexp(t, `^(`+regexp.QuoteMeta(directory)+`/|/proc/self/|/dev/null$)`, path)
	}
	// Those settings may name another disk, /tmp, or /run/roamkv, which the user could not create.
	assert.Equal(t, []string{"full"}, unit["ProtectSystem"])
	assert.Empty(t, unit["PrivateTmp"])
	assert.Equal(t, []string{"roamkv"}, unit["RuntimeDirectory"])
}

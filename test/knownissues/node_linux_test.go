package knownissues

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
)

const httpTimeout = 10 * time.Second

// node is a name, a disk and three ports, on which processes run one after another.
type node struct {
	cluster                                 *cluster
	name, zone, executablePath              string
	peerAddress, clientAddress, httpAddress string
	// extraFlags override those of the cluster.
	extraFlags []string
	omitsJoin  bool
	process    *os.Process
	exited     chan struct{}
	// log is the output of the latest process, and may be read once that has exited.
	log *strings.Builder
}

func (n *node) getDataDirectory() string { return filepath.Join(n.cluster.directory, n.name) }

func (n *node) listFlags() []string {
	flags := []string{
		"--name", n.name, "--zone", n.zone, "--data-dir", n.getDataDirectory(), "--credentials-dir", n.cluster.getCredentialsDirectory(),
		"--listen-address", n.peerAddress, "--client-address", n.clientAddress, "--http-address", n.httpAddress, "--no-password",
	}
	for _, seed := range n.cluster.nodes {
		if !n.omitsJoin {
			flags = append(flags, "--join", seed.peerAddress)
		}
	}
	return flags
}

// start does not wait for readiness.
func (n *node) start() {
	c := n.cluster
	command := c.newCommand(n.executablePath, slices.Concat([]string{"serve"}, n.listFlags(), c.options.serveFlags, n.extraFlags)...)
	log := new(strings.Builder)
	n.log = log
	command.Stderr, command.WaitDelay = log, time.Second
	n.exited = c.startProcess(command)
	n.process = command.Process
	exited := n.exited
	c.t.Cleanup(func() {
		if <-exited; c.t.Failed() {
			c.t.Logf("log of %s:\n%s", n.name, log)
		}
	})
}

// startProcess returns a channel that is closed at the exit, which the end of the test causes.
func (c *cluster) startProcess(command *exec.Cmd) chan struct{} {
	require.NoError(c.t, command.Start())
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = command.Wait() // ProcessState has the outcome
	}()
	c.t.Cleanup(func() { <-exited })
	return exited
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (n *node) isRunning() bool { return n.process != nil && !isClosed(n.exited) }

func (n *node) sendSignal(signal syscall.Signal) {
	_ = n.process.Signal(signal) // fails only after the exit
}

func (n *node) stop(signal syscall.Signal) {
	n.sendSignal(signal)
	n.cluster.waitUntil(n.name+" has exited", func() bool { return !n.isRunning() })
}

func (n *node) kill() { n.stop(syscall.SIGKILL) }

// runProgram runs one command of roamkv against the node.
func (n *node) runProgram(arguments ...string) (exitCode int, output string) {
	return n.cluster.runProgram(append(arguments, "--address", n.httpAddress)...)
}

func callAdmin[T any](n *node, call func(*admin.Client, context.Context) (T, error)) (result T, err error) {
	ctx, cancel := context.WithTimeout(n.cluster.t.Context(), httpTimeout)
	defer cancel()
	client, err := admin.NewClient(admin.ClientConfig{Address: n.httpAddress})
	if err != nil {
		return result, err
	}
	return call(client, ctx)
}

// getStatus returns the zero status if the node does not answer.
func (n *node) getStatus() admin.Status {
	status, _ := callAdmin(n, (*admin.Client).GetStatus)
	return status
}

func (n *node) seesMember(target *node) bool {
	status := n.getStatus()
	return status.FindMember(target.name) != nil
}

func (n *node) locateKey(key string) (home *node, voters []*node) {
	var location admin.Location
	n.cluster.waitUntil(n.name+" locates "+key, func() bool {
		var err error
		location, err = callAdmin(n, func(client *admin.Client, ctx context.Context) (admin.Location, error) {
			return client.LocateRecord(ctx, key)
		})
		return err == nil && location.Home != ""
	})
	return n.cluster.findNodes(location.Home)[0], n.cluster.findNodes(location.Replicas...)
}

// getHTTP returns the status code 0 and the error's text if the node does not answer.
func (n *node) getHTTP(path string) (statusCode int, body string) {
	client := http.Client{Timeout: httpTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + n.httpAddress + path)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(content)
}

func (n *node) readMetric(name string) float64 {
	var match []string
	n.cluster.waitUntil(n.name+" reports "+name, func() bool {
		_, metrics := n.getHTTP("/metrics")
		match = regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindStringSubmatch(metrics)
		return match != nil
	})
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(n.cluster.t, err)
	return value
}

func (n *node) readPeakResidentMiB() int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Pid))
	require.NoError(n.cluster.t, err)
	match := regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status)
	n.cluster.skipUnlessTriggered(match != nil, "the kernel reports no peak of resident memory")
	kibibytes, err := strconv.Atoi(string(match[1]))
	require.NoError(n.cluster.t, err)
	return kibibytes >> 10
}

// delayReads delays each read of the node's files, until stop is called.
func (n *node) delayReads(delay time.Duration) (stop func()) {
	c := n.cluster
	if _, err := exec.LookPath("strace"); err != nil && os.Getenv("CI") == "" {
		c.t.Skip("needs strace")
	}
	tracer := c.newCommand("strace", "-f", "-qq", "-o", os.DevNull, "-e", "trace=pread64",
		"-e", fmt.Sprint("inject=pread64:delay_enter=", delay.Microseconds()), "-p", strconv.Itoa(n.process.Pid))
	exited := c.startProcess(tracer)
	time.Sleep(time.Second)
	c.skipUnlessTriggered(!isClosed(exited), "strace may not attach to a process")
	return func() {
		require.NoError(c.t, tracer.Process.Kill())
		<-exited
	}
}

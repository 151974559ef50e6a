package main

import (
	"encoding/csv"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/roamkvtest"
)

func skipWithoutHAProxy(t testing.TB) {
	if _, err := exec.LookPath("haproxy"); err != nil && os.Getenv("CI") != "true" {
		t.Skip("this test needs haproxy on PATH; .ci/run installs it")
	}
}

// haproxy is a process that runs the shipped configuration, with the addresses of a cluster.
type haproxy struct {
	t                     testing.TB
	address, statsAddress string
	brokerCount           int
}

func startHAProxy(c *cluster) *haproxy {
	h := &haproxy{c.t, roamkvtest.PickAddress(c.t), roamkvtest.PickAddress(c.t), len(c.processes)}
	config, err := os.ReadFile("../../deploy/haproxy/haproxy.cfg")
	require.NoError(c.t, err)
	var servers strings.Builder
	for index, address := range c.clientAddresses {
		_, port, _ := net.SplitHostPort(c.httpAddresses[index])
		fmt.Fprintf(&servers, "server broker-%d %s port %s\n", index, address, port)
	}
	for pattern, replacement := range map[string]string{
		`stats socket \S+ mode 600`: "stats socket " + h.statsAddress,
		`bind \S+`:                  "bind " + h.address,
		`ca-file \S+`:               "ca-file " + c.policy.CertificateFile,
		`( +server edge-.*\n)+`:     servers.String(),
	} {
		require.Regexp(c.t, pattern, string(config))
		config = regexp.MustCompile(pattern).ReplaceAllLiteral(config, []byte(replacement))
	}
	path := filepath.Join(c.directory, "haproxy.cfg")
	require.NoError(c.t, os.WriteFile(path, config, 0o600))
	c.startProcess(exec.Command("haproxy", "-db", "-f", path))
	c.waitUntil("HAProxy accepts connections", func() bool {
		socket, err := net.Dial("tcp", h.statsAddress)
		return err == nil && socket.Close() == nil
	})
	return h
}

func (h *haproxy) runCommand(command string) string {
	socket, err := net.Dial("tcp", h.statsAddress)
	require.NoError(h.t, err)
	defer socket.Close()
	fmt.Fprintln(socket, command)
	reply, err := io.ReadAll(socket)
	require.NoError(h.t, err)
	return string(reply)
}

// readCounters returns a column of the statistics, summed over the backends for each broker.
func (h *haproxy) readCounters(column string) []int {
	rows, err := csv.NewReader(strings.NewReader(h.runCommand("show stat -1 4 -1"))).ReadAll()
	require.NoError(h.t, err)
	counters := make([]int, h.brokerCount)
	for index, row := range rows[1:] {
		counter, err := strconv.Atoi(row[slices.Index(rows[0], column)])
		require.NoError(h.t, err)
		counters[index%h.brokerCount] += counter
	}
	return counters
}

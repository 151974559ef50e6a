package clients

import (
	"bufio"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// runWithGateway runs each client's example on a new node.
func runWithGateway(t *testing.T, run func(t *testing.T, cluster *testcluster.Cluster, startGateway func() (address string))) {
	runForEachLanguage(t, func(t *testing.T, l language) {
		directory := l.createProject(t, filepath.Join(clientsDirectory, l.name, "examples"))
		cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
		run(t, cluster, func() string {
			f := &fleet{t: t, histories: map[string]*deviceHistory{}}
			return f.startGateway(l, directory, serveStore(t, resp.Config{}, cluster.Internal(0)))
		})
	})
}

// exchangeLines sends lines on a new connection, and closes it after replyCount replies.
func exchangeLines(t *testing.T, address string, replyCount int, lines ...string) (replies []string) {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = fmt.Fprintln(connection, strings.Join(lines, "\n"))
	require.NoError(t, err)
	for scanner := bufio.NewScanner(connection); len(replies) < replyCount; {
		require.True(t, scanner.Scan(), scanner.Err())
		replies = append(replies, scanner.Text())
	}
	return replies
}

func TestGatewayServesDevicesThatDoNotAwaitReplies(t *testing.T) {
	runWithGateway(t, func(t *testing.T, _ *testcluster.Cluster, startGateway func() string) {
		address := startGateway()
		for index := range 300 {
			id := fmt.Sprint("closing-", index)
			exchangeLines(t, address, index%2, id+" connect", id+" count", id+" count", id+" bye")
		}
		require.Equal(t, []string{"a ready", "a count 1", "a closed"}, exchangeLines(t, address, 3, "a connect", "a count", "a bye"))
	})
}

func TestDeviceConnectsAfterStepBackOfTime(t *testing.T) {
	runWithGateway(t, func(t *testing.T, cluster *testcluster.Cluster, startGateway func() string) {
		cluster.RestartWithClusterTimeAhead(time.Hour)
		require.Equal(t, []string{"a ready"}, exchangeLines(t, startGateway(), 1, "a connect"))
		step, err := cluster.Internal(0).PlanTimeStep()
		require.NoError(t, err)
		require.NoError(t, cluster.Internal(0).StepClusterTime(t.Context(), step))

		replies := exchangeLines(t, startGateway(), 1, "a connect")
		knownissue.ExpectFailure(t, "K1575", func(t knownissue.T) { require.Equal(t, []string{"a ready"}, replies) })
	})
}

func TestPythonGatewayAbandonsDeviceThatTimesOut(t *testing.T) {
	const program = `
import asyncio, errno, sys
from unittest import mock
import gateway, roamkv

async def main():
    async with await roamkv.connect(sys.argv[1]) as client:
        reader, writer = asyncio.StreamReader(), mock.Mock()
        writer.write.side_effect = lambda _: reader.set_exception(OSError(errno.ETIMEDOUT, "timed out"))
        reader.feed_data(b"a connect\n")
        await gateway.serve_connection(client, reader, writer)

asyncio.run(main())`
	if testing.Short() {
		t.Skip("builds and installs a package")
	}
	t.Parallel()
	python := languages[1]
	directory := python.createProject(t, filepath.Join(clientsDirectory, python.name, "examples"))
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	address := serveStore(t, resp.Config{}, cluster.Internal(0))

	runTool(t, directory, python.interpreter, "-c", program, address)

	require.Contains(t, fmt.Sprint(resptest.DialAddress(t, "tcp", address).CallCommand("ROAM.EVENTS 20000")), "device:a")
}

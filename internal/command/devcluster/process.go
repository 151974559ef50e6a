package devcluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/command/daemon"
)

// stopTimeout is the time from SIGINT to SIGKILL.
const stopTimeout = 3 * time.Second

// processGroup starts, reaps and stops the nodes' processes. It never restarts one.
type processGroup struct {
	ctx       context.Context
	cancel    context.CancelFunc
	running   sync.WaitGroup
	onExit    func(Node, *os.ProcessState)
	firstExit chan Node
}

func newProcessGroup(onExit func(Node, *os.ProcessState)) *processGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &processGroup{ctx: ctx, cancel: cancel, onExit: onExit, firstExit: make(chan Node, 1)}
}

// startNode starts the node's process and sets node.PID.
func (g *processGroup) startNode(node *Node) error {
	logFile, err := os.OpenFile(node.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.CommandContext(g.ctx, node.Command[0], node.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	// The user's settings for other clusters must not reach these nodes.
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, daemon.EnvironmentPrefix) })
	// SIGINT skips the drain, which is pointless when every node stops.
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.WaitDelay = stopTimeout
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", node.Name, err)
	}
	node.PID = command.Process.Pid
	started := *node
	g.running.Go(func() {
		_ = command.Wait() // ProcessState has the outcome
		if g.ctx.Err() != nil {
			return
		}
		select {
		case g.firstExit <- started:
		default:
		}
		if g.onExit != nil {
			g.onExit(started, command.ProcessState)
		}
	})
	return nil
}

func (g *processGroup) stopAll() {
	g.cancel()
	g.running.Wait()
}

// describeLog quotes the last lines of a node's log.
func describeLog(node Node) string {
	const lineCount = 5
	content, err := os.ReadFile(node.LogFile)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return "its log ends:\n" + strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

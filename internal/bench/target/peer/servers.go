package peer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

const logFileName = "server.log"

// Server describes one server process.
type Server struct {
	// Node is the node whose faults the server shares.
	Node int
	// Directory is the working directory. It also receives the log.
	Directory string
	Arguments []string
}

// Servers runs the servers of one machine. It implements target.Deployment.
type Servers struct {
	executable string
	servers    []Server
	// failure is cancelled when a server exits by itself.
	failure context.Context
	fail    context.CancelCauseFunc

	mutex sync.Mutex
	// processes is parallel to servers, and nil where one is stopped.
	processes []*process
}

type process struct {
	command *exec.Cmd
	// killed is closed before an intended exit, and exited after any.
	killed, exited chan struct{}
	pauseCount     int
}

// StartServers starts program, from PATH, once for each server, and then calls
// setUp with a context that also ends if a server exits.
func StartServers(ctx context.Context, program string, servers []Server, setUp func(context.Context) error) (*Servers, error) {
	executable, err := exec.LookPath(program)
	if err != nil {
		return nil, fmt.Errorf("%w; docs/benchmark.md says how to install it", err)
	}
	s := &Servers{executable: executable, servers: servers, processes: make([]*process, len(servers))}
	s.failure, s.fail = context.WithCancelCause(context.Background())
	for index := range servers {
		if err := s.startProcess(index); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.failure, cancel)()
	if err := setUp(ctx); err != nil {
		return nil, errors.Join(s.Close(), fmt.Errorf("set up %s: %w", program, err))
	}
	return s, nil
}

func (s *Servers) startProcess(index int) error {
	server := s.servers[index]
	if err := os.MkdirAll(server.Directory, 0o700); err != nil {
		return err
	}
	logFile, err := os.OpenFile(filepath.Join(server.Directory, logFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(s.executable, server.Arguments...)
	command.Dir, command.Stdout, command.Stderr, command.SysProcAttr = server.Directory, logFile, logFile, newProcessAttributes()
	if err := command.Start(); err != nil {
		return err
	}
	started := &process{command: command, killed: make(chan struct{}), exited: make(chan struct{})}
	s.processes[index] = started
	go func() {
		defer close(started.exited)
		_ = command.Wait() // ProcessState has the result
		select {
		case <-started.killed:
		default:
			s.fail(fmt.Errorf("%s of node %d ended unexpectedly (%v); its log ends:\n%s",
				s.executable, server.Node, command.ProcessState, readLogTail(server.Directory)))
		}
	}()
	return nil
}

func readLogTail(directory string) string {
	const lineCount = 10
	contents, _ := os.ReadFile(filepath.Join(directory, logFileName))
	lines := strings.Split(strings.TrimSpace(string(contents)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// sendSignal signals the process group, which includes the children that write snapshots.
func (p *process) sendSignal(signal syscall.Signal) {
	select {
	case <-p.exited: // the id may have been reused
	default:
		_ = syscall.Kill(-p.command.Process.Pid, signal)
	}
}

func (p *process) kill() {
	close(p.killed)
	p.sendSignal(syscall.SIGKILL)
}

// ListServerProcesses returns the ids of the running servers.
func (s *Servers) ListServerProcesses() []int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var ids []int
	for _, running := range s.processes {
		if running != nil {
			ids = append(ids, running.command.Process.Pid)
		}
	}
	return ids
}

// BeginFault kills or pauses the servers of node.
func (s *Servers) BeginFault(event *workload.Event, node int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, running := range s.processes {
		switch {
		case s.servers[index].Node != node || running == nil:
		case event.Action == workload.Kill:
			running.kill()
			<-running.exited
			s.processes[index] = nil
		case event.Action == workload.Pause:
			running.pauseCount++
			running.sendSignal(syscall.SIGSTOP)
		}
	}
	return nil
}

// EndFault restarts or resumes the servers of node.
func (s *Servers) EndFault(event *workload.Event, node int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, running := range s.processes {
		switch {
		case s.servers[index].Node != node:
		case event.Action == workload.Kill && running == nil:
			if err := s.startProcess(index); err != nil {
				return err
			}
		case event.Action == workload.Pause && !event.External && running != nil && running.pauseCount > 0:
			if running.pauseCount--; running.pauseCount == 0 {
				running.sendSignal(syscall.SIGCONT)
			}
		}
	}
	return nil
}

// Close kills the servers. It returns an error if one had exited by itself.
func (s *Servers) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var stopping sync.WaitGroup
	for _, running := range s.processes {
		if running != nil {
			running.kill()
			stopping.Go(func() { <-running.exited })
		}
	}
	stopping.Wait()
	clear(s.processes)
	return context.Cause(s.failure)
}

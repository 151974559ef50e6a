package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/roamkv/roamkv/internal/bench/worker"
)

// process is a running worker.
type process struct {
	name, logPath string
	command       *exec.Cmd
	input         io.WriteCloser
	// exited is closed once the process has ended and its output has been read.
	exited chan struct{}
	// mayExit is set if the end of the process is no failure.
	mayExit atomic.Bool
	// watcherPID is from the latest sample.
	watcherPID    atomic.Int64
	frozenWatcher atomic.Pointer[os.Process]

	mutex sync.Mutex
	// pending has the recipients of the answers to commands, oldest first.
	pending map[worker.Action][]chan worker.Message
}

var errExited = errors.New("the worker has exited")

// startProcess starts a worker. onSample and onFailure run on a goroutine of the process.
func startProcess(arguments, environment []string, config worker.Config, logPath string, onSample func(worker.Sample), onFailure func(error)) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	p := &process{
		name: formatProcessName(config.Node, config.StartNumber), logPath: logPath,
		command: exec.Command(arguments[0], arguments[1:]...),
		exited:  make(chan struct{}), pending: make(map[worker.Action][]chan worker.Message),
	}
	p.command.Env, p.command.Stderr = append(os.Environ(), environment...), logFile
	// In its own process group, the worker misses the terminal's SIGINT, which the runner handles.
	p.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if p.input, err = p.command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := p.command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := p.command.Start(); err != nil {
		return nil, err
	}
	go func() {
		defer close(p.exited)
		p.readMessages(output, onSample)
		if err := p.command.Wait(); !p.mayExit.Load() {
			onFailure(fmt.Errorf("worker %s ended unexpectedly (%v); its log ends:\n%s", p.name, err, p.readLogTail())) //nolint:errorlint // err may be nil
		}
	}()
	// A write fails only if the process has ended, which onFailure reports.
	_ = json.NewEncoder(p.input).Encode(config)
	return p, nil
}

func (p *process) readMessages(output io.Reader, onSample func(worker.Sample)) {
	decoder := json.NewDecoder(output)
	for {
		var message worker.Message
		if decoder.Decode(&message) != nil {
			_, _ = io.Copy(io.Discard, output)
			return
		}
		if message.Sample != nil {
			p.watcherPID.Store(int64(message.Sample.Health.WatcherPID))
			onSample(*message.Sample)
			continue
		}
		p.mutex.Lock()
		if recipients := p.pending[message.Done]; len(recipients) > 0 {
			recipients[0] <- message
			p.pending[message.Done] = recipients[1:]
		}
		p.mutex.Unlock()
	}
}

// sendCommand returns a function that waits for the answer to command.
func (p *process) sendCommand(command worker.Command) func(context.Context) (worker.Message, error) {
	answer := make(chan worker.Message, 1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pending[command.Action] = append(p.pending[command.Action], answer)
	_ = json.NewEncoder(p.input).Encode(command) // fails only if the process has ended
	return func(ctx context.Context) (worker.Message, error) {
		select {
		case message := <-answer:
			if message.Error != "" {
				return message, fmt.Errorf("worker %s failed to %s: %s", p.name, command.Action, message.Error)
			}
			return message, nil
		case <-p.exited:
			return worker.Message{}, errExited
		case <-ctx.Done():
			return worker.Message{}, fmt.Errorf("worker %s did not finish %q: %w; its log ends:\n%s", p.name, command.Action, context.Cause(ctx), p.readLogTail())
		}
	}
}

func (p *process) runCommand(ctx context.Context, command worker.Command) error {
	_, err := p.sendCommand(command)(ctx)
	return err
}

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// sendSignal does nothing if the process has ended.
func (p *process) sendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// kill ends the process with SIGKILL and waits for it.
func (p *process) kill() {
	p.mayExit.Store(true)
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}

// stop lets the process close its node, and kills it if that takes too long.
func (p *process) stop() {
	const stopTimeout = 5 * time.Second
	p.mayExit.Store(true)
	_ = p.input.Close()
	defer time.AfterFunc(stopTimeout, p.kill).Stop()
	<-p.exited
}

// readLogTail returns the last lines of the log, or the first lines of a panic.
func (p *process) readLogTail() string {
	const lineCount = 20
	contents, _ := os.ReadFile(p.logPath)
	lines := strings.Split(strings.TrimSpace(string(contents)), "\n")
	first := max(0, len(lines)-lineCount)
	for index, line := range lines[:first] {
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			first = index
			break
		}
	}
	return strings.Join(lines[first:min(first+lineCount, len(lines))], "\n")
}

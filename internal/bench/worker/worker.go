// Package worker is the benchmark's stand-in for one front-end server. It
// generates the open-loop traffic of one node and records every call in a
// history file, from which the runner later derives all latencies.
package worker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

type worker struct {
	config   Config
	load     *workload.Workload
	clock    Clock
	client   target.Client
	history  *history.Writer
	payloads payloadCodec
	// abort ends the process with an error.
	abort context.CancelCauseFunc

	outputMutex sync.Mutex
	output      *json.Encoder

	// connected belongs to Load, and then to Run.
	connected   *population
	nextWriteID atomic.Uint64
	// outageCount rises whenever all of the node's devices are displaced.
	outageCount atomic.Uint32
	// drained ends once the node has left.
	drained     context.Context
	markDrained context.CancelFunc
	// stopped ends with the action Stop.
	stopped     context.Context
	markStopped context.CancelFunc
	// callers is nil before Run.
	callers *callers
	// readyAt is Sample.ReadyAt.
	readyAt atomic.Int64
	// start is the cluster time at which the traffic begins, or 0.
	start                atomic.Int64
	loadedKeys, readKeys atomic.Int64
	sampler              sampler
	takeovers            takeoverTracer
	// until is Config.Until, or the end of an event that selects and stops this node.
	until atomic.Int64
	// faultMutex orders the changes of the injected faults.
	faultMutex sync.Mutex
}

// errInputEnded is the normal end of a worker.
var errInputEnded = errors.New("input ended")

// Serve runs a worker until input ends or a command fails. The process must
// then exit, since Serve does not wait for its goroutines.
func Serve(input io.Reader, output io.Writer, targets map[string]target.Target) error {
	decoder := json.NewDecoder(input)
	var config Config
	if err := decoder.Decode(&config); err != nil {
		return fmt.Errorf("read the worker's configuration: %w", err)
	}
	ctx, abort := context.WithCancelCause(context.Background())
	defer abort(nil)
	w, err := newWorker(config, targets[config.Plan.Target])
	if err != nil {
		return err
	}
	w.abort, w.output = abort, json.NewEncoder(output)
	go w.sendSamples(ctx)
	go w.recordReadiness(ctx)
	go w.readCommands(ctx, decoder)

	<-ctx.Done()
	if cause := context.Cause(ctx); !errors.Is(cause, errInputEnded) {
		return cause
	}
	return w.client.Close()
}

func newWorker(config Config, store target.Target) (w *worker, err error) {
	load := config.Plan.Workload
	w = &worker{config: config, load: load, payloads: payloadCodec{load.ValueBytes}, connected: newPopulation(load)}
	w.drained, w.markDrained = context.WithCancel(context.Background())
	w.stopped, w.markStopped = context.WithCancel(context.Background())
	load.PrepareSelections()
	w.until.Store(int64(config.Until))
	w.nextWriteID.Store(history.MakeFirstWriteID(config.Node, config.StartNumber))
	if w.clock, err = NewClock(config.ClockOffset); err != nil {
		return nil, err
	}
	if w.history, err = history.CreateWriter(config.HistoryPath); err != nil {
		return nil, err
	}
	if w.client, err = store.Connect(config.Plan, config.Node); err != nil {
		return nil, err
	}
	return w, nil
}

func (w *worker) readCommands(ctx context.Context, decoder *json.Decoder) {
	for {
		var command Command
		if err := decoder.Decode(&command); errors.Is(err, io.EOF) {
			w.abort(errInputEnded)
			return
		} else if err != nil {
			w.abort(fmt.Errorf("read a command: %w", err))
			return
		}
		go func() {
			answer := Message{Done: command.Action}
			if err := w.runCommand(ctx, command, &answer); err != nil {
				w.abort(fmt.Errorf("%s: %w", command.Action, err))
				return
			}
			w.sendMessage(answer)
		}()
	}
}

func (w *worker) runCommand(ctx context.Context, command Command, answer *Message) error {
	switch command.Action {
	case Join:
		return w.client.WaitUntilReady(ctx)
	case Load:
		return w.loadDevices(ctx)
	case WaitForRelease:
		return w.waitForRelease(ctx)
	case Stop:
		w.markStopped()
		return nil
	case Run:
		w.start.Store(int64(command.Start))
		return w.runProfiled(func() error { return w.runTraffic(ctx, command.Start) })
	case Drain:
		defer w.markDrained()
		if err := w.client.Drain(ctx); err != nil {
			answer.Error = err.Error()
		}
		return nil
	case ReadKeys:
		w.readFinalValues(ctx, command.FirstKey, command.EndKey)
		return nil
	case SelectNode:
		w.selectNode(&w.load.Events[command.EventIndex])
		return nil
	case GetHomes:
		answer.Homes = w.client.GetHomes()
		return nil
	default:
		return errors.New("unknown action")
	}
}

func (w *worker) sendMessage(message Message) {
	w.outputMutex.Lock()
	defer w.outputMutex.Unlock()
	if err := w.output.Encode(message); err != nil {
		w.abort(fmt.Errorf("write to the runner: %w", err))
	}
}

// Package daemon runs one node as a process of its own: its settings, its Redis
// and HTTP listeners, and its shutdown.
package daemon

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/runtime/storage"
	"github.com/roamkv/roamkv/internal/support/asynclog"
	"github.com/roamkv/roamkv/server"
)

const (
	// waitLogInterval is the period of the log line of a node that is not yet ready.
	waitLogInterval   = 5 * time.Second
	drainPollInterval = 250 * time.Millisecond
	// inUseTimeout outlasts the exit of a killed predecessor, which keeps its
	// lock and its ports until the kernel has freed its memory.
	inUseTimeout       = 2 * time.Second
	inUseRetryInterval = 20 * time.Millisecond
)

type daemon struct {
	settings Settings
	logger   *slog.Logger
	node     *roamkv.Node

	// drainRequested is closed by requestDrain. drainEnded is closed once drainErr is set.
	drainRequested, drainEnded chan struct{}
	requestDrain               func()
	drainErr                   error
	isDrained                  bool
}

// NewLogger returns the logger that the settings describe.
func (s *Settings) NewLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: s.LogLevel}
	if s.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// Run serves with resolved settings until the node has drained, at an operator's
// request or after SIGTERM. It ignores SIGHUP. Any other signal, or a second SIGTERM,
// stops it without a drain.
func Run(settings Settings, version string, logger *slog.Logger, signals <-chan os.Signal) (err error) {
	logger = asynclog.WrapLogger(logger)
	settings.Node.Logger = logger
	started, err := retryWhileInUse(func() (*roamkv.Node, error) { return roamkv.Start(settings.Node) })
	if err != nil {
		return err
	}
	// The node has now sized its pollers and workers by the initial GOMAXPROCS.
	scalingContext, stopScaling := context.WithCancel(context.Background())
	defer stopScaling()
	go ScaleProcessors(scalingContext)
	internal := node.From(started)
	d := &daemon{
		settings:       settings,
		logger:         logger.With("node", internal.Name()),
		node:           started,
		drainRequested: make(chan struct{}),
		drainEnded:     make(chan struct{}),
	}
	defer func() { err = errors.Join(err, d.closeNode()) }()
	d.requestDrain = sync.OnceFunc(func() { close(d.drainRequested) })

	settings.Server.Version, settings.Server.Drain, settings.Server.Logger = version, d.drainForOperator, d.logger
	listeners, err := retryWhileInUse(func() (*server.Server, error) { return server.Listen(started, settings.Server) })
	if err != nil {
		return err
	}
	defer listeners.Close()
	if listeners.PasswordFile() != "" && listeners.HTTPAddress() != "" {
		if unregister, err := registerPasswordFile(listeners.HTTPAddress(), listeners.PasswordFile()); err != nil {
			d.logger.Info("commands need --password-file", "reason", err)
		} else {
			defer unregister()
		}
	}
	d.logger.Info("started", "version", version, "advertise_address", internal.Address(), "tls", settings.Server.CertificateFile != "",
		"no_password", settings.Server.NoPassword,
		"client_address", listeners.ClientAddress(), "http_address", listeners.HTTPAddress())
	return d.serveUntilStopped(signals)
}

// closeNode only logs an error after a complete drain: nothing depends on the node's
// disk then, and a supervisor would restart a process that fails.
func (d *daemon) closeNode() error {
	err := d.node.Close()
	if err == nil || !d.isDrained {
		return err
	}
	d.logger.Warn("could not close the drained node", "error", err)
	asynclog.FlushLogger(d.settings.Node.Logger)
	return nil
}

// retryWhileInUse repeats open for up to inUseTimeout while another process holds
// the data directory or a port.
func retryWhileInUse[T any](open func() (T, error)) (T, error) {
	for deadline := time.Now().Add(inUseTimeout); ; time.Sleep(inUseRetryInterval) {
		opened, err := open()
		isInUse := errors.Is(err, storage.ErrLocked) || errors.Is(err, syscall.EADDRINUSE)
		if !isInUse || time.Now().After(deadline) {
			return opened, err
		}
	}
}

func (d *daemon) serveUntilStopped(signals <-chan os.Signal) error {
	ctx, stop := context.WithCancelCause(context.Background())
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer stop(nil)
	goroutines.Go(func() { d.handleSignals(ctx, signals, stop) })
	goroutines.Go(func() {
		if err := d.waitUntilReady(ctx); err != nil {
			stop(err)
		}
	})

	select {
	case <-ctx.Done():
		if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
			return err
		}
	case <-d.drainRequested:
		if d.drainErr = d.drainNode(ctx); d.drainErr != nil {
			// No acknowledged write depends on a drain, so this is no failure.
			d.logger.Warn("stopping before the drain has finished", "reason", d.drainErr)
		}
		d.isDrained = d.drainErr == nil
		close(d.drainEnded)
	}
	d.logger.Info("stopping")
	return nil
}

func (d *daemon) handleSignals(ctx context.Context, signals <-chan os.Signal, stop context.CancelCauseFunc) {
	for isFirst := true; ; {
		select {
		case received := <-signals:
			if received == syscall.SIGHUP {
				d.logger.Info("ignored a signal; settings are read only at start, and certificates reload by themselves", "signal", received.String())
				continue
			}
			d.logger.Info("received a signal", "signal", received.String())
			if isFirst && received == syscall.SIGTERM {
				isFirst = false
				d.requestDrain()
			} else {
				stop(nil)
			}
		case <-ctx.Done():
			return
		}
	}
}

// waitUntilReady logs what the node waits for. It fails if the node can never join.
func (d *daemon) waitUntilReady(ctx context.Context) error {
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, waitLogInterval)
		err := d.node.WaitUntilReady(attempt)
		cancel()
		switch {
		case err == nil && node.From(d.node).Map().Settings.IsStandby():
			d.logger.Info("ready as a standby, which serves no client until 'roamkv promote'")
			return nil
		case err == nil && node.From(d.node).Monitor().IsReadyForRestore():
			d.logger.Warn("serving no client until 'roamkv restore' has finished")
			return nil
		case err == nil:
			d.logger.Info("ready")
			return nil
		case !errors.Is(err, roamkv.ErrUnavailable):
			return err
		case ctx.Err() == nil:
			d.logger.Warn("not ready", "reason", node.From(d.node).Monitor().DescribeUnreadiness())
		}
	}
	return nil
}

func (d *daemon) drainForOperator(ctx context.Context) error {
	d.requestDrain()
	select {
	case <-d.drainEnded:
		return d.drainErr
	case <-ctx.Done():
		return ctx.Err()
	}
}

// drainNode drains the node, and gives up early if the drain cannot finish, as
// when the whole cluster is being stopped.
func (d *daemon) drainNode(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, d.settings.DrainTimeout)
	defer cancel()
	drained := make(chan error, 1)
	go func() { drained <- d.node.Drain(ctx) }()

	internal := node.From(d.node)
	ticker := time.NewTicker(drainPollInterval)
	defer ticker.Stop()
	for successors := internal.NewSuccessorCheck(); ; {
		select {
		case err := <-drained:
			return err
		case <-ticker.C:
		}
		// Handles still end at the pace of the drain period.
		if successors.LacksSuccessors() && internal.Stats().Ownership.Handles == 0 {
			return roamkv.ErrTooFewNodes
		}
	}
}

package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/support/durablefile"
	"github.com/roamkv/roamkv/internal/support/textfile"
)

const (
	// changeWait is how long one request waits for a change, and so how often an idle reader saves its cursor.
	changeWait       = 5 * time.Second
	changeRetryDelay = 250 * time.Millisecond
)

// changePrinter prints the change feed as JSON lines.
type changePrinter struct {
	command    *cobra.Command
	request    bulk.ChangeRequest
	cursorFile string
	part       string
	isOnce     bool
}

// changeLine has the cursor from which a reader that has processed this line continues.
type changeLine struct {
	admin.Change
	Cursor string `json:"cursor"`
}

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{Use: "changes", Short: "Print each change of a record as a line of JSON, until interrupted", Args: cobra.NoArgs}
	p, flags := &changePrinter{command: command, request: bulk.ChangeRequest{Wait: changeWait}}, command.Flags()
	flags.StringVar(&p.request.Cursor, "cursor", "0", "continue from the `cursor` of an earlier line; 0 means now")
	flags.StringVar(&p.cursorFile, "cursor-file", "", "continue from the cursor in this `file` if it exists, and keep the latest one there")
	flags.StringVar(&p.request.Prefix, "prefix", "", "print only the keys that start with this `text`")
	flags.StringVar(&p.part, "part", "", "print only one part of the keys, as `index/count`, from 0/count")
	flags.BoolVar(&p.isOnce, "once", false, "exit after the changes up to now")
	command.PreRunE = func(*cobra.Command, []string) error { return p.parseFlags() }
	addClientFlags(command, defaultClientTimeout, func(_ context.Context, client *admin.Client, _ []string) error { return p.printChanges(client) }).
		addFallbackFlag(command)
	return command
}

func (p *changePrinter) parseFlags() error {
	if p.request.Cursor == "" {
		return errors.New("--cursor is empty; pass 0 to start now")
	}
	if p.part != "" {
		index, count, _ := strings.Cut(p.part, "/")
		var indexErr, countErr error
		p.request.Part, indexErr = strconv.Atoi(index)
		if p.request.PartCount, countErr = strconv.Atoi(count); indexErr != nil || countErr != nil || p.request.PartCount < 1 {
			return fmt.Errorf("--part is %q, expected index/count, such as 0/4", p.part)
		}
	}
	if p.cursorFile == "" {
		return nil
	}
	content, err := textfile.Read(p.cursorFile)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(filepath.Dir(p.cursorFile)); err != nil {
			return fmt.Errorf("--cursor-file %q cannot be created: %w", p.cursorFile, err)
		}
		return nil
	}
	if p.request.Cursor = strings.TrimSpace(string(content)); err == nil && p.request.Cursor == "" {
		return fmt.Errorf("--cursor-file %q is empty; delete it to start now", p.cursorFile)
	}
	return err
}

// printChanges reads the next page while it prints one.
func (p *changePrinter) printChanges(client *admin.Client) error {
	defer client.Close()
	pages := make(chan bulk.ChangePage)
	group, ctx := errgroup.WithContext(p.command.Context())
	group.Go(func() error {
		defer close(pages)
		return p.readPages(ctx, client, pages)
	})
	group.Go(func() error {
		cursor := p.request.Cursor
		for page := range pages {
			if err := p.printPage(cursor, page); err != nil {
				return err
			}
			cursor = page.Next
		}
		return nil
	})
	if err := waitForOutput(p.command.Context(), group); p.isOnce || p.command.Context().Err() == nil {
		return err
	}
	return nil // An interrupt is the normal end.
}

// waitForOutput gives up on group soon after the end of ctx, because nothing interrupts a write to a full pipe.
func waitForOutput(ctx context.Context, group *errgroup.Group) error {
	const outputTimeout = time.Second
	result := make(chan error, 1)
	go func() { result <- group.Wait() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(outputTimeout):
		return ctx.Err()
	}
}

// readPages outlasts an outage once it has reached a node, except with --once.
func (p *changePrinter) readPages(ctx context.Context, client *admin.Client, pages chan<- bulk.ChangePage) error {
	timeout, err := p.command.Flags().GetDuration("timeout")
	if err != nil {
		return err
	}
	request, hasConnected, failureCount := p.request, false, 0
	var loggedAt time.Time
	if p.isOnce {
		request.Wait = 0
	}
	// The cursor may be in the middle of an old round, so only the second end of a round is surely after the start.
	for roundCount := 0; !p.isOnce || roundCount < 2; {
		callCtx, cancel := admin.WithProgressTimeout(ctx, timeout+request.Wait, timeout)
		page, err := client.ReadChanges(callCtx, request)
		if cancel(); err != nil {
			reply, _ := errors.AsType[*admin.Error](err)
			failureCount++
			if ctx.Err() != nil || reply == nil || !reply.IsRetryable() || (!hasConnected || p.isOnce) && failureCount >= client.CountAddresses() {
				return err
			}
			if failureCount == 1 || time.Since(loggedAt) >= timeout {
				loggedAt = time.Now()
				p.command.PrintErrln("roamkv: retrying:", escapeLines(err.Error()))
			}
			time.Sleep(changeRetryDelay)
			continue
		}
		select {
		case pages <- page:
		case <-ctx.Done():
			return ctx.Err()
		}
		if request.Cursor, hasConnected, failureCount = page.Next, true, 0; page.IsCaughtUp {
			roundCount++
		}
	}
	return nil
}

// printPage takes the cursor from which page was read. It saves the next one only after the lines have been written and synced.
func (p *changePrinter) printPage(cursor string, page bulk.ChangePage) error {
	const bufferBytes = 64 << 10
	output := bufio.NewWriterSize(p.command.OutOrStdout(), bufferBytes)
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	for index := range page.Changes {
		if index == len(page.Changes)-1 {
			cursor = page.Next
		}
		if err := encoder.Encode(changeLine{admin.ConvertChange(&page.Changes[index]), cursor}); err != nil {
			return err
		}
	}
	if err := output.Flush(); err != nil || p.cursorFile == "" {
		return err
	}
	if len(page.Changes) > 0 {
		if err := syncOutput(p.command.OutOrStdout()); err != nil {
			return fmt.Errorf("sync the output before --cursor-file: %w", err)
		}
	}
	return durablefile.Write(p.cursorFile, []byte(page.Next+"\n"))
}

// syncableFile is the part of an os.File that syncOutput needs.
type syncableFile interface {
	Stat() (fs.FileInfo, error)
	Sync() error
}

// syncOutput does nothing unless output is a regular file.
func syncOutput(output io.Writer) error {
	file, isFile := output.(syncableFile)
	if !isFile {
		return nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}

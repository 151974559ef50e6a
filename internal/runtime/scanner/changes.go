package scanner

import (
	"context"
	"errors"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/feed"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// maxChangePages limits the pages of changes that a node reads at once, and so their memory.
const maxChangePages = 8

// ChangeQuery is a request for changes that may wait for the first one.
type ChangeQuery struct {
	feed.Request
	// Wait is the time after which a page may be empty. A read that is in progress by then still finishes.
	Wait time.Duration
	// Reserve, if not nil, precedes the read of a page that may have changes. It returns the function that undoes it,
	// which ReadChanges calls unless it returns that page.
	Reserve func() (release func(), err error)
}

// ReadChanges returns the next page of the change feed. If ctx ends, the page has the latest cursor besides the error.
// Every error but feed.ErrGap and feed.ErrInvalid is retryable.
func (s *Scanner) ReadChanges(ctx context.Context, query ChangeQuery) (feed.Page, error) {
	deadline, last := time.Now().Add(query.Wait), feed.Page{Next: query.Cursor}
	if err := s.host.Core.RefuseIfStandby(); err != nil {
		return last, err
	}
	for {
		select {
		case <-ctx.Done():
			return last, clientapi.WrapUnavailable(ctx.Err())
		case <-time.After(min(s.host.Core.GetFeedReader().GetDelay(query.Cursor), time.Until(deadline))):
		}
		page, release, err := s.readChangePage(ctx, query)
		if err == nil && (len(page.Changes) > 0 || feed.IsNow(query.Cursor) || !time.Now().Before(deadline)) {
			return page, nil
		}
		if release(); err != nil {
			return last, err
		}
		query.Cursor, last = page.Next, page
	}
}

// readChangePage outlasts a recovery, for the node's timeout. release undoes query.Reserve.
func (s *Scanner) readChangePage(ctx context.Context, query ChangeQuery) (page feed.Page, release func(), err error) {
	// The timeout ends only the retries. A long round whose steps all succeed may exceed it.
	retryCtx, cancelRetries := context.WithTimeout(ctx, s.host.Timeout)
	defer cancelRetries()
	var releaseReserved func()
	reserve := func() (err error) {
		if query.Reserve != nil && releaseReserved == nil {
			releaseReserved, err = query.Reserve()
		}
		return err
	}
	release = func() {
		if releaseReserved != nil {
			releaseReserved()
		}
	}
	isFinal := func() bool {
		return errors.Is(err, feed.ErrGap) || errors.Is(err, feed.ErrInvalid) || errors.Is(err, feed.ErrUnsupported)
	}
	waitErr := s.host.WaitUntil(retryCtx, func() bool {
		page, err = s.runChangeRead(ctx, query.Request, reserve)
		return err == nil || isFinal()
	})
	switch {
	case errors.Is(waitErr, clientapi.ErrClosed):
		return page, release, waitErr
	case err != nil && !isFinal() && !errors.Is(err, clientapi.ErrUnavailable):
		return page, release, clientapi.WrapUnavailable(err)
	}
	return page, release, err
}

func (s *Scanner) runChangeRead(ctx context.Context, request feed.Request, reserve func() error) (feed.Page, error) {
	signal, hasSlot := wakeup.NewSignal(), false
	defer func() {
		if hasSlot {
			<-s.changeSlots
		}
	}()
	read := s.host.Core.GetFeedReader().StartRead(request, s.host.Timeout, signal.Raise)
	read.BeforeScans = func() error {
		if err := reserve(); err != nil {
			return err
		}
		select {
		case s.changeSlots <- struct{}{}:
			hasSlot = true
			return nil
		case <-time.After(s.host.Timeout):
			return errors.New("the node is busy with other readers of changes")
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for !read.Advance() {
		s.host.Flush()
		select {
		case <-signal:
		case <-ctx.Done():
			return feed.Page{}, ctx.Err()
		}
	}
	return read.GetResult()
}

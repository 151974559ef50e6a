package admin

import (
	"context"
	"errors"
	"io"
	"time"
)

// This file lets a large request or reply take as long as its link needs, while it still ends one that stalls.

// progressReader calls onProgress after each transferChunkBytes.
type progressReader struct {
	io.Reader
	onProgress func()
	byteCount  int
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	size, err := r.Reader.Read(buffer)
	if r.byteCount += size; r.byteCount >= transferChunkBytes {
		r.byteCount = 0
		r.onProgress()
	}
	return size, err
}

type progressKey struct{}

// WithProgressTimeout is context.WithTimeout for calls of a Client. The context also stays
// valid for stallTimeout after each part of a large body that a call has sent or received.
func WithProgressTimeout(ctx context.Context, timeout, stallTimeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	deadline, timer := time.Now().Add(timeout), time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	onProgress := func() { timer.Reset(max(time.Until(deadline), stallTimeout)) }
	return context.WithValue(ctx, progressKey{}, onProgress), func() {
		timer.Stop()
		cancel(nil)
	}
}

// reportProgress returns body, whose reads extend a WithProgressTimeout of ctx.
func reportProgress(ctx context.Context, body io.Reader) io.Reader {
	if onProgress, found := ctx.Value(progressKey{}).(func()); found {
		return &progressReader{Reader: body, onProgress: onProgress}
	}
	return body
}

func hasTimedOut(ctx context.Context) bool {
	return errors.Is(ctx.Err(), context.DeadlineExceeded) || errors.Is(context.Cause(ctx), context.DeadlineExceeded)
}

package daemon

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// slowWriter takes a second for each write.
type slowWriter struct{ writeCount atomic.Int64 }

func (w *slowWriter) Write(chunk []byte) (int, error) {
	time.Sleep(time.Second)
	w.writeCount.Add(1)
	return len(chunk), nil
}

func TestRelayWaitsForSlowDestinationOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 5500 * time.Millisecond
		destination, startedAt := new(slowWriter), time.Now()

		copyUnlessStalled(destination, bytes.NewReader(make([]byte, 100*relayPipeBytes)), timeout)

		require.Equal(t, timeout, time.Since(startedAt))
		require.EqualValues(t, 5, destination.writeCount.Load())
		time.Sleep(time.Second) // the last write
	})
}

func TestRelayKeepsDumpAfterSteadyOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineCount, dumpChunkCount = 10, 3
		destination := new(slowWriter)
		source, output := io.Pipe()
		go func() {
			defer output.Close()
			for range lineCount {
				_, _ = output.Write([]byte("gc\n"))
				time.Sleep(3 * time.Second)
			}
			_, _ = output.Write(make([]byte, dumpChunkCount*relayPipeBytes))
		}()

		copyUnlessStalled(destination, source, relayStallTimeout)

		time.Sleep(2 * time.Second) // a last write that the relay has not waited for
		require.EqualValues(t, lineCount+dumpChunkCount, destination.writeCount.Load())
	})
}

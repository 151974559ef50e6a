package asynclog

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedDestinationDropsAndCountsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		logger, droppedBefore := WrapLogger(slog.New(slog.NewTextHandler(writer, nil))).With("node", "a"), GetDroppedCount()
		require.Same(t, logger, WrapLogger(logger))
		logger.Info("blocks the destination")
		synctest.Wait()
		for index := range maxQueuedRecords + 7 {
			logger.Info("queued", "index", index)
		}
		FlushLogger(logger)
		require.EqualValues(t, 7, GetDroppedCount()-droppedBefore)

		var output bytes.Buffer
		go func() { _, _ = output.ReadFrom(reader) }()
		FlushLogger(logger)
		require.NoError(t, writer.Close())
		synctest.Wait()
		lines := strings.Split(output.String(), "\n")
		for index := range maxQueuedRecords {
			require.True(t, strings.HasSuffix(lines[1+index], fmt.Sprint("node=a index=", index)), lines[1+index])
		}
		require.Contains(t, lines[1+maxQueuedRecords], "count=7")

		logger.Info("the destination is closed")
		FlushLogger(logger)
		require.EqualValues(t, 8, GetDroppedCount()-droppedBefore)
	})
}

package storage

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCommitStrategy compares ways to make 1.1 KB durable, without the log.
func BenchmarkCommitStrategy(b *testing.B) {
	const fileBytes, batchBytes, blockBytes = 16 << 20, 1100, 4096
	for _, strategy := range []struct {
		name          string
		flags         int
		prewriteBytes int
		isAllocated   bool
	}{
		{name: "append+fdatasync"},
		{name: "fallocate+fdatasync", isAllocated: true},
		{name: "prewritten+fdatasync", prewriteBytes: prewriteBytes},
		{name: "prewritten+O_DSYNC", prewriteBytes: prewriteBytes, flags: syscall.O_DSYNC},
		{name: "prewritten+O_DIRECT+O_DSYNC", prewriteBytes: prewriteBytes, flags: syscall.O_DSYNC | syscall.O_DIRECT},
	} {
		b.Run(strategy.name, func(b *testing.B) {
			// A mapping is aligned as O_DIRECT requires.
			buffer, err := syscall.Mmap(-1, 0, 2<<20, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
			require.NoError(b, err)
			defer func() { require.NoError(b, syscall.Munmap(buffer)) }()
			path := filepath.Join(b.TempDir(), "file")
			prepared, err := os.Create(path)
			require.NoError(b, err)
			if strategy.isAllocated {
				require.NoError(b, syscall.Fallocate(int(prepared.Fd()), 0, 0, fileBytes))
			}
			for offset := 0; strategy.prewriteBytes > 0 && offset < fileBytes; offset += strategy.prewriteBytes {
				_, err := prepared.Write(buffer[:strategy.prewriteBytes])
				require.NoError(b, err)
			}
			require.NoError(b, prepared.Sync())
			require.NoError(b, prepared.Close())
			file, err := openOSFile(path, strategy.flags)
			require.NoError(b, err)
			defer file.Close()

			startCPUTime := readCPUTime(b)
			for offset := 0; b.Loop(); offset = (offset + batchBytes) % (fileBytes - 2*blockBytes) {
				start, end := offset, offset+batchBytes
				if strategy.flags&syscall.O_DIRECT != 0 {
					start, end = start&^(blockBytes-1), (end+blockBytes-1)&^(blockBytes-1)
				}
				if _, err = file.WriteAt(buffer[:end-start], int64(start)); err == nil && strategy.flags == 0 {
					err = file.Sync()
				}
				require.NoError(b, err)
			}
			b.ReportMetric(float64((readCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

package backup

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/record"
)

// encodeFile returns a file of two batches, and the offset at which each block starts.
func encodeFile(t testing.TB) (contents []byte, offsets []int) {
	var output bytes.Buffer
	writer, err := newFileWriter(&output)
	require.NoError(t, err)
	for _, key := range []string{"a", "b"} {
		offsets = append(offsets, output.Len())
		batch := bulk.Batch{Entries: []bulk.Entry{{Key: key, Record: record.Record("").WithValue("value")}}}
		require.NoError(t, writer.writeBlock(kindBatch, batch.Encode()))
	}
	offsets = append(offsets, output.Len())
	require.NoError(t, writer.writeSummary(Summary{ClusterID: "cluster", RecordCount: 2, TokenFloor: 1<<62 + 1}))
	return output.Bytes(), offsets
}

func verifyContents(contents []byte) error {
	_, err := readFile(bytes.NewReader(contents), func(*bulk.Batch) error { return nil })
	return err
}

func TestFileRoundTrip(t *testing.T) {
	contents, _ := encodeFile(t)
	var entries []bulk.Entry
	summary, err := readFile(bytes.NewReader(contents), func(batch *bulk.Batch) error {
		entries = append(entries, batch.Entries...)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, Summary{ClusterID: "cluster", RecordCount: 2, TokenFloor: 1<<62 + 1}, summary)
	require.Equal(t, []bulk.Entry{{Key: "a", Record: record.Record("").WithValue("value")}, {Key: "b", Record: record.Record("").WithValue("value")}}, entries)
}

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	contents, _ := encodeFile(t)
	for offset := range contents {
		require.ErrorIs(t, verifyContents(contents[:offset]), ErrDamaged, "truncated to %d bytes", offset)
		for bit := range 8 {
			damaged := slices.Clone(contents)
			damaged[offset] ^= 1 << bit
			require.Error(t, verifyContents(damaged), "bit %d at offset %d", bit, offset)
		}
	}
}

func TestRearrangedBlocksAreDetected(t *testing.T) {
	contents, offsets := encodeFile(t)
	header, first, second, summary := contents[:offsets[0]], contents[offsets[0]:offsets[1]], contents[offsets[1]:offsets[2]], contents[offsets[2]:]
	for name, damaged := range map[string][]byte{
		"missing":      slices.Concat(header, first, summary),
		"repeated":     slices.Concat(header, first, first, summary),
		"reordered":    slices.Concat(header, second, first, summary),
		"concatenated": slices.Concat(contents, contents),
	} {
		require.ErrorIs(t, verifyContents(damaged), ErrDamaged, name)
	}
}

func TestOtherFormatsAreRefused(t *testing.T) {
	require.ErrorIs(t, verifyContents([]byte("REDIS0011 and the rest of a dump")), ErrNotBackup)
	contents, _ := encodeFile(t)
	contents[len(magic)]++
	require.EqualError(t, verifyContents(contents), "written in a newer format: it has format 3 and this release supports up to 2; upgrade roamkv")
}

func TestTokenFloorWithoutCeilingIsTheFirstTokenAfterTheMargin(t *testing.T) {
	require.EqualValues(t, (3+termMargin)<<40, computeTokenFloor(admin.Terms{HighestTerm: 3}, 2<<40, time.Now()))
}

// FuzzReadFile passes the input as a file, and as a batch with a valid checksum.
func FuzzReadFile(f *testing.F) {
	contents, offsets := encodeFile(f)
	f.Add(contents)
	f.Add(contents[offsets[0]+blockHeaderBytes : offsets[1]-checksumBytes])
	f.Fuzz(func(t *testing.T, input []byte) {
		if verifyContents(input) == nil {
			require.True(t, bytes.HasPrefix(input, []byte(magic)))
		}
		var output bytes.Buffer
		writer, err := newFileWriter(&output)
		require.NoError(t, err)
		require.NoError(t, writer.writeBlock(kindBatch, input))
		require.ErrorIs(t, verifyContents(output.Bytes()), ErrDamaged, "the file has no summary")
	})
}

package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/roamkv/roamkv/internal/support/durablefile"
)

// The directory of a continuous backup has these files, all in the block format of file.go:
//
//	MANIFEST           one block with the manifest in JSON, replaced atomically after each sync
//	full-NUMBER        an ordinary backup file
//	changes-NUMBER     a segment: blocks that each have a bulk.ChangeBatch, and no summary
//
// Only what the manifest lists belongs to the backup, so it reveals every missing, truncated or
// exchanged file. Other files of these names, and the end of the last segment, are left by a crash.
const (
	manifestName  = "MANIFEST"
	fullPrefix    = "full-"
	segmentPrefix = "changes-"

	maxManifestBytes = 64 << 20
	// maxUnsavedNumbers bounds the files that a follower creates between two manifests. It is far below any date, such as 20270110.
	maxUnsavedNumbers = 1_000_000
	// maxNormalLag is the lag above which a time counts as an interruption.
	maxNormalLag = 10 * time.Second
)

var (
	manifestFormat = fileFormat{"roamkv manifest\n", 1, maxManifestBytes}
	segmentFormat  = fileFormat{"roamkv changes\n", 1, backupFormat.maxBlockBytes}

	// dataFileName matches the full backups and the segments, and temporaryFileName the next manifest.
	dataFileName      = regexp.MustCompile(`^(` + fullPrefix + `|` + segmentPrefix + `)([0-9]{8,})$`)
	temporaryFileName = regexp.MustCompile(`^\.` + manifestName + `[0-9]+$`)
)

// manifest describes a directory. Its times are the source's cluster times.
type manifest struct {
	// DirectoryID is random, and part of the id of every state that the directory restores.
	DirectoryID uint32   `json:"directory_id"`
	Position    Position `json:"position"`
	// LastNumber is that of the newest file.
	LastNumber uint64 `json:"last_number"`
	// HighestSequence is the highest of any change.
	HighestSequence uint64 `json:"highest_sequence,string"`
	// Chains are in the order of time. Each has at least one full backup.
	Chains []*chain `json:"chains"`
}

// chain is what one feed has delivered without a gap.
type chain struct {
	Fulls    []fullBackup `json:"fulls"`
	Segments []segment    `json:"segments"`
	// CompleteAt is that of its last position.
	CompleteAt time.Time `json:"complete_at"`
	// Interruptions are the periods whose changes were saved late, and may thus be merged with later ones.
	Interruptions []Period `json:"interruptions,omitempty"`
}

// Period is a range of cluster time.
type Period struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// fullBackup is continued by the segments with higher numbers, because a new segment begins with its scan.
type fullBackup struct {
	Number  uint64  `json:"number"`
	Bytes   int64   `json:"bytes"`
	Summary Summary `json:"summary"`
}

type segment struct {
	Number uint64 `json:"number"`
	// Bytes is the synced length, and Checksum that of the last block within it.
	Bytes    int64  `json:"bytes"`
	Checksum uint32 `json:"checksum"`
	// CompleteAt is that of the last position before the next segment began.
	CompleteAt time.Time `json:"complete_at"`
	// MaxLag is the highest lag outside the interruptions until then. v0.5.0 did not store it.
	MaxLag time.Duration `json:"max_lag_ns,omitempty"`
}

func (f fullBackup) getName() string { return fmt.Sprintf("%s%08d", fullPrefix, f.Number) }

func (s segment) getName() string { return fmt.Sprintf("%s%08d", segmentPrefix, s.Number) }

// listSegmentsAfter returns the segments that continue full.
func (c *chain) listSegmentsAfter(full fullBackup) []segment {
	index := slices.IndexFunc(c.Segments, func(s segment) bool { return s.Number > full.Number })
	if index < 0 {
		return nil
	}
	return c.Segments[index:]
}

// recordPosition notes that every write before position.CompleteAt is saved.
func (c *chain) recordPosition(position Position) {
	late := Period{c.CompleteAt, position.SavedAt}
	switch last := len(c.Interruptions) - 1; {
	case late.From.IsZero():
	case late.To.Sub(late.From) <= maxNormalLag:
		if len(c.Segments) > 0 {
			current := &c.Segments[len(c.Segments)-1]
			current.MaxLag = max(current.MaxLag, late.To.Sub(late.From))
		}
	case last >= 0 && !late.From.After(c.Interruptions[last].To):
		c.Interruptions[last].To = late.To
	default:
		c.Interruptions = append(c.Interruptions, late)
	}
	if c.CompleteAt = position.CompleteAt; len(c.Segments) > 0 {
		c.Segments[len(c.Segments)-1].CompleteAt = position.CompleteAt
	}
}

// pruneBefore removes what no restore to oldest or a later time needs.
func (m *manifest) pruneBefore(oldest time.Time) (isChanged bool) {
	chainIndex, fullIndex, found := m.findFull(oldest)
	if !found || chainIndex+fullIndex == 0 {
		return false
	}
	m.Chains = m.Chains[chainIndex:]
	c := m.Chains[0]
	c.Fulls, c.Segments = c.Fulls[fullIndex:], c.listSegmentsAfter(c.Fulls[fullIndex])
	c.Interruptions = slices.DeleteFunc(c.Interruptions, func(p Period) bool { return p.To.Before(c.Fulls[0].Summary.FinishedAt) })
	return true
}

// findFull returns the newest full backup that has no state from after until.
func (m *manifest) findFull(until time.Time) (chainIndex, fullIndex int, found bool) {
	for chainIndex, c := range slices.Backward(m.Chains) {
		for fullIndex, full := range slices.Backward(c.Fulls) {
			if !full.Summary.FinishedAt.After(until) {
				return chainIndex, fullIndex, true
			}
		}
	}
	return 0, 0, false
}

// listFiles returns the size of each file by its name.
func (m *manifest) listFiles() map[string]int64 {
	sizes := map[string]int64{}
	for _, c := range m.Chains {
		for _, full := range c.Fulls {
			sizes[full.getName()] = full.Bytes
		}
		for _, s := range c.Segments {
			sizes[s.getName()] = s.Bytes
		}
	}
	return sizes
}

// mayHaveCreated reports whether name is that of a data file whose number the follower of m can have reached.
func (m *manifest) mayHaveCreated(name string) bool {
	match := dataFileName.FindStringSubmatch(name)
	if match == nil {
		return false
	}
	number, err := strconv.ParseUint(match[2], 10, 64)
	return err == nil && number <= m.LastNumber+maxUnsavedNumbers
}

// getLastSegmentName returns the only file that may be longer than the manifest says, or "".
func (m *manifest) getLastSegmentName() string {
	if len(m.Chains) == 0 || len(m.Chains[len(m.Chains)-1].Segments) == 0 {
		return ""
	}
	segments := m.Chains[len(m.Chains)-1].Segments
	return segments[len(segments)-1].getName()
}

// checkSize returns an error unless a listed file with byteCount bytes can have expectedByteCount valid ones.
func (m *manifest) checkSize(name string, byteCount, expectedByteCount int64) error {
	if byteCount < expectedByteCount || byteCount > expectedByteCount && name != m.getLastSegmentName() {
		return fmt.Errorf("%w: it has %d bytes, and %s says %d", ErrDamaged, byteCount, manifestName, expectedByteCount)
	}
	return nil
}

// writeTo makes the age of the file the lag of m.Position, by this host's clock, because operators monitor that.
func (m *manifest) writeTo(directory string) error {
	payload, err := json.Marshal(m)
	if err != nil {
		return err
	}
	if len(payload) > maxManifestBytes {
		return fmt.Errorf("the manifest has %d bytes, and the limit is %d; keep the backup for a shorter time", len(payload), maxManifestBytes)
	}
	var encoded bytes.Buffer
	writer, err := manifestFormat.newWriter(&encoded)
	if err == nil {
		err = writer.writeBlock(kindManifest, payload)
	}
	if err != nil {
		return err
	}
	lag := max(m.Position.SavedAt.Sub(m.Position.CompleteAt), 0)
	return durablefile.WriteWithTime(filepath.Join(directory, manifestName), encoded.Bytes(), time.Now().Add(-lag))
}

// readManifest returns an error that matches fs.ErrNotExist if the directory has none.
func readManifest(directory string) (*manifest, error) {
	path := filepath.Join(directory, manifestName)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is missing, so this is not the whole directory of a 'roamkv backup --follow'; each file %sNUMBER still restores alone: %w", path, fullPrefix, fs.ErrNotExist)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	m, err := decodeManifest(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

func decodeManifest(input io.Reader) (*manifest, error) {
	reader, err := manifestFormat.newReader(input)
	if err != nil {
		return nil, err
	}
	_, payload, err := reader.readBlock(kindManifest)
	if err != nil {
		return nil, err
	}
	m := new(manifest)
	if err := json.Unmarshal(payload, m); err != nil {
		return nil, reader.newDamageError("invalid manifest: %v", err)
	}
	if slices.ContainsFunc(m.Chains, func(c *chain) bool { return c == nil || len(c.Fulls) == 0 }) {
		return nil, reader.newDamageError("invalid manifest: a chain has no full backup")
	}
	return m, reader.checkEnd()
}

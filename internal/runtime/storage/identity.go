package storage

import (
	"encoding/json"
	"fmt"
)

const (
	// FormatVersion covers everything that a data directory stores. Format 4 adds checkpoints and
	// archive segments to the replica log, and two kinds of mutations. A directory takes it only with the first of those.
	FormatVersion = 4
	// baseFormatVersion is what every directory has once it is open. Format 3 has the files
	// of format 2, with new fields in records' metadata and control log entries.
	baseFormatVersion = 3
	// OldestFormatVersion is the lowest format that Open accepts.
	OldestFormatVersion = 2
)

const (
	identityFileName = "identity.json"
	maxIdentityBytes = 64 << 10
)

// identity names the owner of a data directory (M7). Every future format keeps
// the file's name and its "format" field.
type identity struct {
	Format    int    `json:"format"`
	ClusterID string `json:"cluster_id"`
	NodeName  string `json:"node_name"`
	// Checksum distinguishes a damaged file from another node's.
	Checksum uint32 `json:"checksum"`
}

func newIdentity(format int, clusterID, nodeName string) identity {
	return identity{format, clusterID, nodeName, computeChecksum([]byte(clusterID + "\x00" + nodeName))}
}

// checkIdentity returns the format of a directory that belongs to expected.
func checkIdentity(fileSystem FileSystem, path string, expected identity) (format int, err error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	contents, err := readPrefix(file, maxIdentityBytes)
	if err != nil {
		return 0, err
	}
	var stored identity
	err = json.Unmarshal(contents, &stored)
	format, stored.Format = stored.Format, expected.Format
	switch {
	case format > FormatVersion:
		return 0, fmt.Errorf("%w: it has format %d and this release supports up to %d; upgrade roamkv", ErrNewerFormat, format, FormatVersion)
	case err != nil || format <= 0 || stored != newIdentity(expected.Format, stored.ClusterID, stored.NodeName):
		return 0, fmt.Errorf("%w in %s", ErrCorrupt, identityFileName)
	case format < OldestFormatVersion:
		return 0, fmt.Errorf("it has format %d and this release supports %d to %d", format, OldestFormatVersion, FormatVersion)
	case stored != expected:
		return 0, fmt.Errorf("%w: it has node %q of cluster %q, but this is node %q of cluster %q",
			ErrWrongOwner, stored.NodeName, stored.ClusterID, expected.NodeName, expected.ClusterID)
	}
	// The directory may be a fresh copy, and losing this file would discard both logs (R1).
	return format, file.Sync()
}

func writeIdentity(fileSystem FileSystem, path string, owner identity) error {
	contents, err := json.Marshal(owner)
	if err != nil {
		return err
	}
	file, err := replaceFile(fileSystem, path, append(contents, '\n'))
	if err != nil {
		return err
	}
	return file.Close()
}

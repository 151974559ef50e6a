package storage

import (
	"encoding/json"
	"fmt"
)

// FormatVersion is the version of every file format in a data directory.
// Format 2 adds patch entries.
const FormatVersion = 2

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

func newIdentity(clusterID, nodeName string) identity {
	return identity{FormatVersion, clusterID, nodeName, computeChecksum([]byte(clusterID + "\x00" + nodeName))}
}

// checkIdentity also raises an older format, which this release can read but
// is about to leave, so that an older release refuses the directory.
func checkIdentity(fileSystem FileSystem, path string, expected identity) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	contents, err := readPrefix(file, maxIdentityBytes)
	if err != nil {
		return err
	}
	var stored identity
	err = json.Unmarshal(contents, &stored)
	isOlder := 0 < stored.Format && stored.Format < FormatVersion
	if isOlder {
		stored.Format = FormatVersion
	}
	switch {
	case stored.Format > FormatVersion:
		return fmt.Errorf("%w: it has format %d and this release supports up to %d; upgrade roamkv", ErrNewerFormat, stored.Format, FormatVersion)
	case err != nil || stored != newIdentity(stored.ClusterID, stored.NodeName):
		return fmt.Errorf("%w in %s", ErrCorrupt, identityFileName)
	case stored != expected:
		return fmt.Errorf("%w: it has node %q of cluster %q, but this is node %q of cluster %q",
			ErrWrongOwner, stored.NodeName, stored.ClusterID, expected.NodeName, expected.ClusterID)
	case isOlder:
		return writeIdentity(fileSystem, path, expected)
	}
	// The directory may be a fresh copy, and losing this file would discard both logs (R1).
	return file.Sync()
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

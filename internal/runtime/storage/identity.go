package storage

import (
	"encoding/json"
	"fmt"
	"path/filepath"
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
	// Creation has a checksum of its own, so that releases without it still accept the file (M32).
	Creation         string `json:"creation,omitempty"`
	CreationChecksum uint32 `json:"creation_checksum,omitempty"`
}

func newIdentity(format int, clusterID, nodeName string) identity {
	return identity{Format: format, ClusterID: clusterID, NodeName: nodeName, Checksum: computeChecksum([]byte(clusterID + "\x00" + nodeName))}
}

func (i identity) withCreation(creation string) identity {
	i.Creation, i.CreationChecksum = creation, 0
	if creation != "" {
		i.CreationChecksum = computeChecksum([]byte(creation))
	}
	return i
}

// checkIdentity returns the stored identity of a directory that belongs to expected.
func checkIdentity(fileSystem FileSystem, path string, expected identity) (stored identity, err error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return identity{}, err
	}
	defer file.Close()
	contents, err := readPrefix(file, maxIdentityBytes)
	if err != nil {
		return identity{}, err
	}
	err = json.Unmarshal(contents, &stored)
	format := stored.Format
	switch {
	case format > FormatVersion:
		return identity{}, fmt.Errorf("%w: it has format %d and this release supports up to %d; upgrade roamkv", ErrNewerFormat, format, FormatVersion)
	case err != nil || format <= 0 || stored != newIdentity(format, stored.ClusterID, stored.NodeName).withCreation(stored.Creation):
		return identity{}, fmt.Errorf("%w in %s", ErrCorrupt, identityFileName)
	case format < OldestFormatVersion:
		return identity{}, fmt.Errorf("it has format %d and this release supports %d to %d", format, OldestFormatVersion, FormatVersion)
	case stored.ClusterID != expected.ClusterID || stored.NodeName != expected.NodeName:
		return identity{}, fmt.Errorf("%w: it has node %q of cluster %q, but this is node %q of cluster %q",
			ErrWrongOwner, stored.NodeName, stored.ClusterID, expected.NodeName, expected.ClusterID)
	}
	// The directory may be a fresh copy, and losing this file would discard both logs (R1).
	return stored, file.Sync()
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

// GetCreation returns the last argument of StoreCreation, or "".
func (d *Directory) GetCreation() string {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	return d.identity.Creation
}

// StoreCreation durably records which creation of the cluster the directory belongs to.
func (d *Directory) StoreCreation(creation string) error {
	return d.updateIdentity(func(current identity) identity { return current.withCreation(creation) })
}

func (d *Directory) raiseFormat(format int) error {
	return d.updateIdentity(func(current identity) identity {
		if current.Format < format {
			d.options.Logger.Info("raising the format of the data directory; earlier releases will refuse it", "from", current.Format, "to", format)
			current.Format = format
		}
		return current
	})
}

func (d *Directory) updateIdentity(update func(current identity) identity) error {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	next := update(d.identity)
	if next == d.identity {
		return nil
	}
	err := writeIdentity(d.options.FileSystem, filepath.Join(d.path, identityFileName), next)
	if err == nil {
		d.identity = next
	}
	return err
}

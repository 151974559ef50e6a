package clustermap

import (
	"fmt"
	"time"
)

const (
	backupIDFormat = "%x-%x-%x"
	// maxAgeTerms is about a year of minutes. It leaves terms for later restores
	// even if a backup is very old or a clock is wrong.
	maxAgeTerms = 1 << 19
)

// BackupID identifies a backup, and has what a cluster that restores it needs to
// keep fencing tokens rising.
type BackupID struct {
	// FloorTerm exceeds the home terms of the cluster that was backed up.
	FloorTerm uint32
	// UnixMinute is the time of the backup.
	UnixMinute uint32
	Digest     uint32
}

func (b BackupID) String() string {
	return fmt.Sprintf(backupIDFormat, b.FloorTerm, b.UnixMinute, b.Digest)
}

// ParseBackupID is the inverse of String.
func ParseBackupID(text string) (id BackupID, err error) {
	if _, err := fmt.Sscanf(text, backupIDFormat, &id.FloorTerm, &id.UnixMinute, &id.Digest); err != nil || id.String() != text {
		return id, fmt.Errorf("%q is not a backup id; 'roamkv restore --check' prints it", text)
	}
	return id, nil
}

// ComputeFirstHomeTerm returns the first term of a cluster that is created at now.
// It rises by one a minute, to stay above clusters that restored the backup earlier.
func (b BackupID) ComputeFirstHomeTerm(now time.Time) uint64 {
	ageMinutes := now.Unix()/60 - int64(b.UnixMinute)
	return uint64(b.FloorTerm) + 1 + uint64(min(max(ageMinutes, 0), maxAgeTerms))
}
